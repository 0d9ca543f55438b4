# Tokens of releases 3 and 4 still allowed fast guesses

**Status:** fixed from cluster version 6. A backup from before that keeps the key.

**Found by** a model-run review of the open bugs.

**How it showed.** [Version 5](backup-and-token-allow-fast-guesses.md) gave new tokens a key that is in no backup. But use kept old tokens alive for ever, and their key stayed in the file.
So a token of release 4 and a backup that release 5 had just made confirmed root's password with one HMAC.

**Cause.** That key is also the secret that signs the claim in every token, so it could not simply be deleted.

**Fix.** The leader replaces the secret once (`state/auth/retire.go`). Each user keeps the claim and the seal that the old secret gave them, until their password changes. One entry converts 1,024 users.
A login replaces an old token. Otherwise each replica stops extending it, at a moment within one TTL that a hash of the token chooses (`token.Keeper.letsLapse`).

**Not chosen.**

| Option | Why not |
|---|---|
| A new secret and nothing else | It ends every token and every watch of a token's holder as the version rises. A fleet would queue for bcrypt while its leases ran out |
| Replace the secret only if it is old | No file records when its secret was drawn |
| Trust the claim of any session that is older than the change | A token that a new password had ended would come back: its session is still in the file |
| Refuse old tokens as the version rises | Built first, and taken out. Go's client gets its own token back at each login, so a cluster that came from release 4 without a stop may have almost no others. They would all have ended in one second |

**A failed try.** With the secret replaced, the test still found it in a new backup. The storage engine had put the change in a buffer above the leaf, and an image has both.
Changes of the settings' tree now go straight to their leaves.

**A second way in.** An open watch came to count as a use of its token, by a path that did not ask `letsLapse`. So a token of release 4 with one watch still lived for ever.
A test on real processes found that. Both paths now ask (`TestAnOpenWatchKeepsNoTokenOfReleases3And4Alive`).

**Cost.** About 170 bytes for each user with a password, in clusters from before version 6. A client with an old token and no password must be given a new token.
The settings' tree also lists the calls that wait for locks, so very many locks make a flush rewrite more leaves. That was not measured.

**Tests.** `TestUpgradeDeletesTheKeyOfRelease4sTokensAndALoginReplacesThem` tries every 26 bytes of a backup as the key, and first shows that this works on release 5.
Also `TestRetiringASecretDeletesItAndEndsNoToken`, `TestTokensEndAsBeforeAroundTheRetirementOfTheirSecret` and `TestTokensOfReleases3And4EndDespiteUseButNotAllAtOnce`.

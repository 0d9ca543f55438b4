# Every data directory held root's token

**Status:** fixed.

**Found by** a model-run test of access control, after reading.

**How it showed.** A token from a read replica's log worked as root, and each use extended it.

**Cause.** Every command and keep-alive carried its client's token into the log.

**Fix.** From cluster version 3 the leader replaces a token's random part with the digest by which the file knows the session. Applying takes that form, and a client cannot present it.
Before version 3 it is refused, as the earlier releases refuse it. The leader does this because a replica with a blank file may not know the version.

**Other ways.** The first draft overwrote the token in place. A keep-alive can be proposed twice, so that could have changed an entry that the leader's log already held.

**Cost.** The leader copies each authenticated write once, and hashes its token. That was not measured. Entries from before the upgrade keep their tokens.

**Tests.** `TestNoDataDirectoryHoldsAToken` failed without the fix. It searches for the very token, after a write, a keep-alive and a change of members. The original case looks for a
token's old shape, so it was also run with a pattern that takes both new ones. `TestTokensAreHiddenFromTheThirdVersionOn` has the rules.

# A fleet with passwords queued for bcrypt at the first restart after an upgrade

**Found by** a model's reading, as what [the proofs in tokens](bug-leases-end-while-logins-queue.md) left.

**How it showed.** After an upgrade from the second release, a holder that only renewed its lease kept its token, which has no proof, for as long as it was watched.

**Cause.** Such a token is replaced at the next login, and Go's client logs in only for a new stream. So the whole fleet did that at the next restart.

**Fix.** At cluster version 3 a replica ends the keep-alive stream of one such client every 250 ms, just after an answer. The client logs in and opens another, and its application sees nothing.
Each token has one turn at a replica. A stream with a lease of under 5 s has no time for a login, and is left alone.

**Cost.** Each holder's renewals pause once, for half a second and a login. If its login fails for most of a TTL just then, it loses a lease that it would have kept.
Five replicas take over half an hour for 40,000 holders.

**Still open.** The restarts of the upgrade itself, which no build can mend, and any restart before a holder's turn. `TestTokenFromBeforeTheThirdVersionProvesItsPassword` is still expected to fail.

**Tests.** `TestHoldersGetTokensWithProofsSoonAfterAnUpgrade` (lab/scenarios) failed without the fix. `TestHoldersArePromptedInTurnOnceAndOnlyWithTimeToLogIn` (api) has the rules. No large fleet was run.

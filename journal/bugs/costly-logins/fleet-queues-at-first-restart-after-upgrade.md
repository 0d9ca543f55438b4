# A fleet with passwords queued for bcrypt at the first restart after an upgrade

**Status:** fixed for a rolling upgrade. After [a full stop](../../../docs/operate/upgrade.md#from-cluster-versions-1-to-4), each password still costs a hash.

**Found by** a model's reading, as what [the proofs in tokens](leases-end-while-logins-queue.md) left.

**How it showed.** After an upgrade from the second release, a holder that only renewed its lease kept its token, which has no proof, for as long as it was watched.

**Cause.** Such a token is replaced at the next login, and Go's client logs in only for a new stream. So the whole fleet did that at the next restart.

**A fix that was undone.** At cluster version 3 each replica ended the keep-alive stream of one such client every 250 ms, so that it logged in again.
But Go's client logs in at its endpoints in turn, with no time limit. If one was silent just then, a holder at a healthy replica lost its leases.

A model-run test of the fix upgraded three voters from the second release, one after another, on three cores. Each Go client had a password, all three endpoints, a watch and a lease of 5 s,
and took a new lease when it lost one. These are leases lost, in one run each. No watch ended or missed an event.

| Fleet | When | With the fix | Without |
|---|---|---|---|
| 300 users | The upgrade and 30 s after it | 451 | 343 |
| 300 users | The next rolling restart | 0 | 0 |
| 500 users | The upgrade and 30 s after it | 952 | 897 |
| 500 users | The next rolling restart | 0 | 25 |
| 300 clients of 3 users | A voter is paused 6 s after the upgrade. Holders at the others that lost a lease | 13 of 283 | 0 of 290 |

Without the fix, 243 of the 300 users and 372 of the 500 had proofs 30 s after the upgrade, from the logins that it had caused. So the fix spared little, and only fleets that the upgrade had already cost far more. What it put at risk was a fleet of any size.

**Still open.** `TestTokenFromBeforeTheThirdVersionProvesItsPassword` (state) is expected to fail.

**No build can pass that test safely.** Such a token is random bytes and a MAC of the stored hash, so the only thing in it or in the file that depends on the password is the bcrypt hash.
A replica that has just started must run bcrypt, or accept a password unchecked. Keeping the leases on the server does not help either: these holders have begun their keep-alives,
Go's client opens no stream until its login returns, and it gives up after a TTL. And the first restart of an upgrade sends its logins to replicas of the earlier release.

**Test.** `TestHoldersWithTokensFromBeforeAnUpgradeOutliveAnotherEndpointsSilence` (lab/scenarios) failed with the fix, in 2 runs of 2.

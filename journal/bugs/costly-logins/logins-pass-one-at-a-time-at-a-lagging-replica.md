# A lagging replica took logins one at a time, and renewed leases ended

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** While a voter fetched a snapshot, about a third of 1,200 clients of one user lost their leases. So did half of 20 clients beside 300 machines with an old password.

**Cause.** `Gate.CheckBy` had none of `Check`'s rules. It kept a name's turn and a hashing slot through a whole read at a peer.

**Fix.** The peer only looks the login up (`auth.LookUp`), and the lagging replica puts it through `Gate.Check` like any other. `CheckBy` is left for a peer of an earlier release, which fails a lookup without hashing.

**Other ways.** The peer could use its own gate. But logins that waited there would hold the places of forwarded reads.

**Cost.** A login that such a peer judges takes one more round trip, and still waits its turn.

**Tests.** `TestLoginsAtALaggingReplicaShareTheirRounds`.

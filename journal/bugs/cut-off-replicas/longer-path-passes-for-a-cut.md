# A path that had just grown longer passed for a cut

**Status:** fixed.

**Found by** a model-run test of the fix for [false verdicts](waiting-replica-takes-itself-for-cut-off.md).

**How it showed.** Round trips grew to 240 ms, and 2 s later a read replica's upstream was paused. Twelve Go clients with passwords had only that endpoint.
They lost 9 leases of 5 s and 11 of 3 s, in each of two runs. The second release lost 2 and 1.

**Cause.** The time allowed for a move went by the quickest round trip of the last 24 s.

**Fix.** A read replica's limits for renewals also go by the latest round trip to each peer, which includes the handshakes of the running search. They now lost 0 and 1.

**Failed try.** With only the verdict mended, 2 of 12 were still lost: the limit for a commit ran out just before the answer came. It now allows six round trips at a read replica, where it
allowed two. It is also no longer rounded up to a whole second when little is added to it.

**Cost.** A queue or a pause passes for distance, for up to 6 s. A read replica that is really cut off just then says so up to 4 s later. A distant one waits longer for a commit.

**Left over.** The move and the first commit take over 2 s at that distance, so a lease of 3 s with no other endpoint could still be lost, as in the second release.
A search that is running when the old feed times out starts again. Keeping it would save about 0.4 s, which by reckoning is too little, so that was not built.
A standby voter that is [asked in time](../../decisions/leases/short-lease-budget.md) mended it.

**Tests.** `TestReadReplicaWhosePathHasJustGrownKeepsItsKeepAliveStreamsWhileItMoves` failed without the fix. `TestReplicaThatHasJustBecomeDistantIsNotCutOffWhileItMoves` has the rule.

# A voter that came by a replacement joined another store after losing its disk

**Status:** fixed.

**Found by** a model-run test of replacements on real processes.

**How it showed.** The address in its `--follow` had passed to another store, or to a trial restore. It answered linearizable reads from that one, and sent writes there.

**Cause.** An heir has a read replica's settings. Its empty disk went by the seeds alone, and never reached the check of `join/belonging.go`. A replacement frees exactly those addresses. With `--region` it did reach the check, but followed the first cluster that answered.

**Fix.** The seeds are now one kind of evidence in that check, below a place as an heir and below a quarantined disk. An empty disk listens for its cluster's call before it follows any. Tokens that differ rule a cluster out, unless a store ID is set. A call that nothing in the settings bears out decides nothing, but makes the replica wait if the seeds lead elsewhere.

**Not chosen.** Opening every empty disk as a member first, as `--region` does, would ask a counter and lasting inodes of each read replica, and close its ports once. Read replicas of older releases answer no survey either.

**Cost.** An empty read replica starts up to 2 s later, or 0.5 s on loopback, unless it is partial or has an archive. An heir that no voter can reach in that time still has only its settings and tokens to go by.

**Tests.** `TestAnEmptiedHeirRejoinsThoughAnotherClusterHasTheAddressThatItFollows` and `TestAnEmptyReadReplicaFollowsNoStoreWithAnotherToken` (sim) failed without the fix.

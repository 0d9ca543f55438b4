# A short lease was lost behind a cut-off endpoint

**Status:** replaced by [one route and one verdict](../../decisions/failover/one-route-one-verdict.md).

**Found by** a model-run test of leases.

**How it showed.** Go clients with two endpoints renewed leases of 3 s, and one endpoint was cut off from the cluster. Nearly all whose stream was there gave their lease up,
whether that endpoint was a read replica, a follower or the leader.

**Cause.** The replica waited 2 s for the commit, in case of an election. The client asks up to 1.5 s after its last answer, and takes 0.5 s to reconnect.

**Fix.** A replica can tell an election from being cut off, since in an election the voters still hear each other. A member is cut off about 0.7 s after it last heard
a leader or a majority's reports. A read replica is cut off once it has no upstream and has had no beat for 0.7 s. Renewals then fail at once, unless they are as slow elsewhere.

**Other ways.** A shorter limit for every commit would end all streams at each election or slow sync.

**Cost.** Streams at the survivors of an outage end up to 1.3 s sooner. With one endpoint no fix is possible, since no majority hears the holder.
A lease of 2 s can still be lost, by the client's own pauses.

**Tests.** `TestShortLeaseOutlivesTheCuttingOffOfOneOfItsEndpoints` failed without the fix for all three kinds. With 40 clients spread over the phases of their renewals,
22, 19 and 19 lost their lease before, and none after. `TestMemberIsCutOffOnlyIfItHearsNoMajority` and `TestReplicaThatIsCutOffGivesUpAtOnceUnlessNoOtherIsBetter` have the rules.

A model-run test of the fix, with elections, slow links, long round trips and partial cuts, found [false verdicts](waiting-replica-takes-itself-for-cut-off.md) and [a missing one](voter-that-loses-only-its-leader-keeps-clients.md).

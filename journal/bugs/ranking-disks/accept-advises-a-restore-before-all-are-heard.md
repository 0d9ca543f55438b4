# Accepted voters advised a restore from one read replica while a newer one was unheard

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** Two read replicas were ahead, and the newer came back late. The voters named only the older. A restore from its file waits for nobody, and so lost the newer one's write.

**Cause.** A claim was reported before the absentees.

**Fix.** One function, `requireNothingLost`, judges a founding, and reports the absent first. Two more ways to the same advice went with it. The voters also wait for the replicas that only the most advanced read replica lists. They advise going on from one only if it covers every other that is ahead.

**Cost.** One more call, to the most advanced read replica.

**Tests.** `TestFoundersWaitForAReadReplicaThatOnlyAnotherLists` (lab/scenarios) and `TestWhomAnAcceptedDiskWaitsFor` (cluster/join).

# Read replicas missed a restore once spares had become most of the voters

**Status:** fixed.

**Found by** a model-run test of the chart's restore on real processes.

**How it showed.** The restore ran on the first voters, so the spares came back as read replicas. The other read replicas stayed on the old cluster.

**Cause.** Most of the old voters had to answer for the new cluster, and a read replica answers no survey.

**Fix.** An address that lacks the survey is asked for its claim, which now has the replica's name.

**Not chosen.** Counting a place as taken if a former holder answers. A trial restore on the retired machines would then draw read replicas away during any election.

**Cost.** One more call for each such address.

**Tests.** `TestAReadReplicaFollowsARestoreThatMakesItsVotersReadReplicas` (sim) failed without the fix.

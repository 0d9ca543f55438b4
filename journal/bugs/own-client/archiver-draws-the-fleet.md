# One archiver drew the whole fleet

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** 12 of 12 proxies left three voters for it. A standby with no zone drew them too.

**Cause.** Any read replica of the client's zone came first, and two empty zones counted as the same.

**Fix.** Replicas offer no archiver and no spare, and name a replica's region if it has no zone. Read replicas that are fewer than their zone's voters take only that share of its clients.

**Cost, and what lost.** Two more fields in a replica's card. With no zones, the read replicas of a cluster that has regions are no longer preferred.

**Test.** `TestOneReadReplicaDrawsNoMoreClientsThanAVoterHad`. `TestAClientIsOfferedNoArchiverAndTakesNoStandbyForNear` could not be built on the old code.

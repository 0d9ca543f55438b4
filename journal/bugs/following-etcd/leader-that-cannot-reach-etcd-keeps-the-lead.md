# A voter that could not reach etcd kept the lead

**Status:** fixed.

**Found by** a model-run test of the migration.

**How it showed.** Writes failed at all replicas and leases ended, though two voters reached etcd.

**Cause.** Only the leader calls etcd, and its failures were only noted.

**Fix.** The leader probes etcd. After a failure it asks the voters by `CallEtcdReach`, and after a second it passes the lead to one that succeeded. Earlier releases lack the call, and are not chosen. A mixed cluster was not tested.

**What it missed.** A preferred voter [took the lead back](priority-returns-the-lead-to-a-voter-without-etcd.md).

**Cost.** Five reads of etcd a second, and a new peer call.

**Tests.** `TestALeaderThatCannotReachEtcdGivesWayToAVoterThatCan` (lab/migrationtest).

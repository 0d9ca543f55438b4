# Before the cut, a live lease was called gone

**Status:** fixed.

**Found by** a model-run test of the migration.

**How it showed.** etcd's leader was killed and started at once. TimeToLive gave -1 for up to 8 of 16 new leases, and 597 a moment later.

**Cause.** etcd answers for a lease from the memory of the member that it takes for its leader, even while that replays its log. Swapline passed the answer on, and `revert` and the copy of leases believed it.
Reading etcd showed two more of the kind. A deposed leader can refuse the keep-alive of a lease that it never had. And an overdue lease has a negative TTL, though the next leader starts it afresh.

**Fix.** Every question about TTLs lies between two linearizable reads, and is repeated unless both are of one term. A refused keep-alive counts only once such a question confirms it.
An overdue lease has a TTL of 0. The list of leases already followed a linearizable read, and all other answers come through etcd's log.

**Cost.** Two more reads of etcd for a TimeToLive, a revocation or a batch of copied leases. A batch of keep-alives takes one more read if any is refused, and a call for each of those.

**Tests.** `TestAFormerLeaderOfEtcdIsNotBelievedThatALeaseHasEnded` and `TestALeaseThatEtcdHasYetToRevokeIsNotCalledGone` (lab/migrationtest).

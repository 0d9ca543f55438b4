# A revoked lease was renewed before the cut

**Status:** fixed, and [also for a revocation on etcd itself](../../decisions/operations/keep-alives-before-the-cut.md).

**Found by** a fault run on a busy machine, in [a model-run review](../../reviews/review-of-rounds-replies-and-partial-replicas.md). The cause below came from reading etcd, and gives the same symptom. That run itself was not traced.

**Cause.** A follower of etcd acknowledges a revocation once it has applied that. The leader of etcd 3.7 renews any lease that it still has, without waiting to apply what is committed (`FastLeaseKeepAlive`).

**Fix.** Swapline acknowledges a revocation only after asking for the lease's TTL, which etcd's leader answers once it has caught up.

**Failed tries.** A keep-alive that a follower passes on does wait, so a test through one follower showed nothing. Nor did stalling the leader with a defragmentation, which stops its keep-alives too.

**Cost.** One more call to etcd for each revocation, whose outcome is unknown while etcd's leader lags.

**Test.** `TestARevokedLeaseIsNotRenewedThoughEtcdsLeaderIsSlowToApply` (lab/migrationtest).

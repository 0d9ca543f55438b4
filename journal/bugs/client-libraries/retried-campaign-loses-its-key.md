# A Campaign call that had ended deleted the key of its retry

**Status:** fixed from cluster version 5.

**Found by** a model-run test of clients and connectors, with [the same fault of Lock](ended-lock-call-ends-the-retrys-wait.md).

**How it showed.** A call timed out at a slow replica, and was repeated at another. The retry got `election: not leader` with a live lease.

**Cause.** The first call's put came after the retry's, so its withdrawal took the key for its own.

**Fix.** [The state lists the calls on a key](withdrawal-gives-go-election-two-leaders.md). A withdrawal carries the revision at which its call began, and leaves the key to any call that has written it since.

**Way that was rejected.** Keeping the key until every call is withdrawn is simpler. But a call at a dead replica never is, so a client that retried and then gave up would keep the lock.

**Test.** `TestARetriedCampaignKeepsItsKeyWhenTheFirstCallsPutComesLate`.

# A paused leader of etcd ends a renewed lease

**Status:** a limit. The fault is etcd's.

**Found by** `TestPromisesHoldThroughAMigrationWithCrashes`, in [a model-run review](../../reviews/review-of-the-guard-and-migration.md). The test then excused such ends.

**Cause.** A deposed leader that resumes revokes leases by its old timers, and its successor commits that. With three members of etcd 3.7.4 and no replica,
a lease of 5 s was gone about 1.1 s after its renewal in 5 of 30 runs. In each, the paused member had counted one expiry.

**Why it stays.** The deletions are revisions of etcd's, which the mirror must copy. To grant longer leases in etcd and time them here would break the way back before the cut.

**Tests.** That experiment is `TestAPausedLeaderOfEtcdEndsNoLeaseThatItsSuccessorHasRenewed`, which is expected to fail at times.
The fault run pauses two leaders in turn. The first resumes where the replicas can reach it and its peers cannot hear it, and any early end until then fails the run.
For a while that was the only pause, which made the fault milder than on f7ed10af. The second resumes in full. A lease may then end early only if etcd's own log
has its revocation, proposed by that member and committed in a later term, and no more may than the member counts as expired.
In 10 runs, leases ended early in two. All five were among those revocations, so etcd ended them and no replica did.

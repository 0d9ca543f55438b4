# The original majority gave way to one that had revived the end of a log

**Status:** replaced by [waiting for an operator](../../decisions/membership/forks-wait-for-an-operator.md), which ranks no histories.

**Found by** a model-run test of [an earlier fix](lone-member-behind-a-revived-log.md).

**How it showed.** A leader crashed with one unreplicated put, and the cluster moved to other voters. Out of their reach, the old leader and a reverted voter made a majority. When the two sides met, the original set its disks aside, and reads gave an old value.

**Cause.** `epoch.Elder` takes the side that went further in the shared epoch for the elder, though its further entries may never have been committed there.

**Fix.** That is no longer a reason to give way if the other side's next leader came later, and it has no voter that this side never knew (`mayHaveOverruled`, in `fork/judge.go`). Both sides then stand off.
In the case that was found, all five replicas now refuse clients and keep their disks in place. The original does not go on by itself, which the finder's script asks for.

**Cost.** A sound majority can stand off where it used to go on, if reverted voters elected a leader before it did.

**Left.** If the false side has added a voter, it looks like a sound cluster that has outgrown a reverted first voter, and fork-5 has that one go on. To tell them apart, each epoch would have to record its leader's commit index. That has not been tried.

**Tests.** The cases "revived" of `TestJudge` (fork) failed without the fix. `TestTheOriginalMajorityOutlastsARevivedLogWithANewVoter` is expected to fail.

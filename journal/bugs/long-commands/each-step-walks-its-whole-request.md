# Each step of a transaction walked the whole request

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** Transactions of 100,000, 200,000 and 400,000 nested puts stopped other writes for 2.8, 7.7 and 22 s.

**Cause.** A step runs its command from the start, and passed over the finished tasks one by one. So did the leader, to plan it.

**Fix.** A step leaves a bookmark in memory: the branches chosen so far, and how many tasks each has. The next one skips nested transactions whole.
A bookmark is used only if the command, the task and the tallies in the file all match it. Tasks keep their numbers, so no entry applies differently.

400,000 puts now take 1.6 s in the state machine alone, and no step over 35 ms.

**Not chosen.** Keeping the place in the file. That is a new format, and jobs of version 4 would still need the old way.

**What is left.** Each step still reads and writes all tallies: 400,000 range deletions take 3.7 s. The check of quotas was [divided later](one-step-checks-all-quotas.md).

**Tests.** `TestALateStepOfATransactionCostsAsMuchAsAnEarlyOne`, and `TestStepsEndAlikeWithABookmarkAndWithout` against the model.

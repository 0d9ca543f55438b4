# A promotion named a revision as kept that it had lost

**Status:** fixed.

**Found by** a model-run test of members and regions.

**How it showed.** A region was forced in the middle of a switch. The other had acknowledged a write at the revision that was printed as kept.

**Cause.** The number came from the file, after the uncommitted end of a member's log had been applied.

**Fix.** Each founder first notes the revision that it knows to be committed, and the founding takes the highest.

**Failed tries.** The first form of the test failed before it got to the promotion. It counted voters in etcd's list of members, which shows a new member as a voter before it has its vote, and so cut the regions apart while neither had a majority.

**Cost.** The new primary may have some writes after that revision, as the message and the runbook now allow.

**Tests.** `TestPromotionDoesNotCountUncommittedEntriesAsKept` (lab/sim).

# A blocked voter kept the lead from the next priority too

**Status:** fixed.

**Found by** a model-run test of [an earlier fix](priority-returns-the-lead-to-a-blocked-voter.md). A voter of priority 9 got no large packets, and one of 0 kept the lead from one of 5.

**Cause.** The leader tested only the best voter.

**Fix.** It tests all that outrank it, best first, and hands over to the first that passes.

**Cost.** Each blocked voter delays the hand-over by its failed test.

**Test.** `TestLeadPassesOverABlockedVoterToTheNextPriority`.

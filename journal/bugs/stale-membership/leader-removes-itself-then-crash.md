# A leader's own removal was reported before the others would count it

**Status:** fixed.

**Found by** a model-run test of membership, and by the simulator of the unreleased b32ac4e, from which the hand-over comes.

**How it showed.** The leader of four was removed, and all crashed once the command had succeeded. Two of the remaining three restarted, and waited for a third.

**Cause.** A leader that has removed itself hears of no later commit, so it replied without waiting for the marker.

**Fix.** It hands over, and forwards the change to its successor. A removed member answers the changes that are going through it before it exits.
Only dropping the exception would have hung the call.

At first the hand-over counted against the change's 7 s. Once each batch of the log took two syncs, the case timed out in 4 of 5 runs. The leader's removal now gets that time twice.

**Cost.** One hand-over for each such removal. A leader of an earlier release still removes itself as before.

**Tests.** `TestRemovalOfTheLeaderCountsAsSoonAsItIsReported`, `TestLeaderOfTwoAnswersTheCallThatRemovesItAndExits` (lab/scenarios); `TestLeaderIsRemovedOnSlowDisks` (crashtest);
`TestALeaderLeavesItsOwnRemovalToItsSuccessor` (raftnode).

**The model-made script that found it** delays every `pwrite` by 300 ms. Since the counter is written by that call too, the removal takes 10 to 11.5 s in place of 8, and the script's 10 s run out.
A copy that delays only the data directory's files passes, with the removal at 6.6 to 8.0 s, against 6.9 to 7.6 s on release 6 (three runs each).

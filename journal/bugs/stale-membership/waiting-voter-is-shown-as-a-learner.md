# A voter that waited for a majority was shown as a learner

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** With the majority down, a surviving voter was restarted. `swapline status` gave its role as `learner`, just when an operator counts the voters that are left.

**Cause.** Raft does not run until a majority has vouched for the disk, and a member with no raft called itself a learner.

**Fix.** Until then the role comes from the storage file's membership.

**Test.** `TestVoterThatStartsWithoutAMajorityIsNoLearner` failed without the fix.

A model-run test of the fix restarted a voter, a learner and an empty disk without a majority. Only the voter passed the check for non-learners, and it was not ready and refused reads and writes.
`TestPowerCutWhileTheRevisionIsRaised` had relied on the old role to know that voters ran, so it now compares them again once one has served.

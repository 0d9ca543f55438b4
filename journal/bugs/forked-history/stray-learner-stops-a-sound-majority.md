# A reverted first voter's learner stopped a sound majority

**Status:** replaced by [waiting for an operator](../../decisions/membership/forks-wait-for-an-operator.md), which ranks no histories.

**Found by** a model-run test of [an earlier fix](lone-member-behind-a-revived-log.md), which had caused it.

**How it showed.** A first voter was reverted to when it was alone, given a learner, and put back on its right volume. Once the learner reached it, all three voters refused clients over lost writes.

**Cause.** The learner had one voter, so one member of the majority was most of its voters.

**Fix.** `hasTheVotersOf` takes at least two.

**Cost.** A learner of a history that had shrunk to one voter does not stop voters that have revived the end of a log. The earlier fix's known issue covers that.

**Test.** The case "a learner that it was given" of `TestALoneMemberShowsALossBehindARevivedEndOfALog` (fork) failed without the fix.

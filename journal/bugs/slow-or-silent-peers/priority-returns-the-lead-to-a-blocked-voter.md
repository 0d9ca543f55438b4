# A priority returned the lead to a voter that got no large packets

**Status:** fixed.

**Found by** a model-run test of [the fix for such a leader](leader-that-gets-no-large-packets.md). The voter had the lead back after 2.2 s, and large puts failed for 18 s.

**Cause.** Only the way to a leader was tested. A blocked follower looks fit until a large entry comes.

**Fix.** A leader sends a preferred voter the same large ping before it hands over. A leader that is leaving does not, since any successor is better than none.

**Cost.** One connection for each such hand-over, within the wait that precedes it anyway.

**Test.** `TestPriorityReturnsNoLeadToAVoterThatGetsNoLargePackets`, which also requires that the lead returns once the way is mended.

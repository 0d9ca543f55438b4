# Each read of a large value took its room once for nothing

**Status:** fixed.

**Found by** a profile of `TestCrowdThatReadsOneLargeValueIsServedInBoundedMemory` beside busy loops.

**How it showed.** Readers got `too many requests` or `this replica is catching up` from a sole voter. A bystander's three calls took 3 to 6 s.

**Cause.** A read of one key first tries a reader that takes only small records. The record's buffer was allocated before that reader refused it.
So each try of each reader cleared a megabyte, outside the budget and ahead of all other work. That was 71% of the replica's processor time.

**Fix.** The reader is asked before the buffer is made. Beside six loops, the bystander's calls now take under 0.5 s, and the peak fell from 527 to about 300 MiB.

**A wrong guess.** I had blamed the poller's writing of the replies.

**Test.** `TestLookingForALargeValueInMemoryTakesNoRoomForIt`.

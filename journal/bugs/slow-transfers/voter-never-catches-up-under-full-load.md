# Under a full load of large writes, a paused voter never catches up

**Status:** open. It is a [known issue](../../../docs/known-issues.md#a-voter-never-catches-up-under-a-full-load-of-large-writes).

**Found by** a model-run test of the swap on real processes.

**How it showed.** 128 writers put random values of 400 KB on three voters with their data in memory. One follower was paused for 2 s. It then fell behind by about 90 MB a second, and swapped every 25 s. Killing the other follower stopped writes for 4.3 to 5.7 s, and once ended 11 of 20 leases of 5 s.

**Cause.** One goroutine reads, encodes and sends the old entries, and takes raft's lock for each 256 KiB. On a busy leader it gets half the rate of the live stream. The window of writes ignores that voter.

**Tried.** Larger appends alone did not help enough.

**Left.** Holding writes below the rate of the catch-up, or having the donor send the entries too. Either changes the write path, and needs measuring under a fleet's load first.

**Test.** `TestAPausedVoterCatchesUpUnderAFullLoadOfLargeWrites` (sim) is expected to fail. Slow reads of the leader's log stand for its busy processors there.

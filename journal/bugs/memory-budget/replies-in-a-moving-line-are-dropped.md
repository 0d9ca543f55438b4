# Replies to a flood of writes were dropped though their line was moving

**Status:** fixed.

**Found by** `TestRepliesOfAFloodOfWritesAllArrive`, which failed on full cores.

**How it showed.** 300 writes each had a reply of 2 MiB. With five copies of the test on four cores, all five lost replies to writes that had been applied.

**Cause.** Replies take turns at the memory budget, and each had 7 s from its commit, however many were ahead of it.

**Fix.** The 7 s count anew whenever the replica completes or hands over a reply that had waited for over 1 s, for up to ten minutes. That also holds for a reply that it keeps for another replica. The same five copies then passed twice.

**Cost.** During such a flood, a write whose reply cannot be had at all fails later.

**What is left.** A line that stands still for 7 s, as behind a client that reads nothing, still drops its replies.

**Test.** `TestRepliesWaitForAsLongAsTheirLineMoves`.

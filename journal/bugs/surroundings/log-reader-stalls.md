# A replica froze when nothing read its log

**Status:** fixed.

**Found by** a model-run search of public reports against similar stores, tried on Swapline.

**How it showed.** The reader of one follower's standard error stopped, and then the leader died. No write succeeded for the 20 s waited, and `/livez` passed.

**Cause.** Whoever had a line to log wrote it, raft's goroutine too, and blocked on the full pipe.

**Fix.** Lines go through a queue of 1 MiB, and those that do not fit are dropped and counted in a later line. A line with none ahead of it is waited for up to 20 ms,
so that a crash does not lose the last ones.

**Cost.** A goroutine's start for each line.

**Tests.** `TestAReplicaServesWhileNothingReadsItsLog` failed without the fix. `TestLinesThatAStalledLogHasNoRoomForAreCounted` holds the bound.

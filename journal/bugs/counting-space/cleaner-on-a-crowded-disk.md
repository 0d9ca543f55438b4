# On a crowded disk the cleaner could take the last room, and a failed defragmentation went on

**Status:** fixed.

**Found by** reading the code, in a model-run review.

**How it showed.** Only in package tests, which fake the free space. It was not tried on a disk that was really full.

**Cause.** With under 64 MiB free, the cleaner still ran if the file had 128 MiB of holes. But a hole that has been punched has no blocks, and an extent
that fits no hole goes to the end of the file. And where this check refused a step, the callers got their error while the engine kept its purge for the next commit.

**Fix.** On a crowded disk the cleaner runs only if the file's missing blocks would take under half of what is free, and it may not make the file longer. A refusal ends the purge.

**Cost.** On a file system that compresses, the file always lacks blocks, so the cleaner waits for 64 MiB to be free.

**Tests.** `TestCleanerTakesNoPunchedHoleForRoom`, `TestDefragmentationThatFoundNoRoomDoesNotGoOn` (backend); `TestCleaningInPlaceNeverMakesTheFileLonger` (btree).

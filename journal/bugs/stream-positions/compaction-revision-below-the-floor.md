# A watcher was told a compaction revision below the floor

**Status:** fixed.

**Found by** a model-run reading of the code, as a lead. Two tests of the hub then showed it. It was not tried on real processes.

**How it showed.** A replica's file was compacted at 6, and a watch from 2 ended with `compact_revision` 4. A client that starts again at 4 is cancelled again, or cannot list there.

**Cause.** One number said both which watchers end and what they are told. While a request to a peer is under way, the hub spares the watchers that the peer may still serve,
so that number was where the request began, which need not be any compaction's revision. It was also a lender's floor, even if a file with a higher one had arrived meanwhile.

**Fix.** The same watchers end, but they are told the file's floor if that is higher. It costs one pinned view when watchers are cancelled.

**What remains.** If both the file and the lender have yet to apply a later compaction, the watcher is told the earlier one, as by any member that lags.

**Tests.** `TestARequestToAPeerDoesNotLowerTheFloorThatAWatcherIsTold` and `TestAPeersFloorIsNotToldOnceTheFileHasAHigherOne` (watch).

A model-run test of the fix began watches from the past at a replica that lagged and then swapped, while the leader compacted ten times a second. Each of 10,348 cancellations named the revision of a compaction.

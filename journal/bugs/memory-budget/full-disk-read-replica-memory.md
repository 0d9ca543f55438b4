# A read replica with a full disk kept every write in memory

**Status:** fixed.

**Found by** a model-run test of the storage.

**How it showed.** Its memory grew by 1.25 GB in 1 GB of writes.

**Cause.** It waited only for its applier. The log holds what it has not synced, and nothing bounded that as raft's window does for a voter.

**Fix.** It stops taking entries at 32 MiB unsynced, and syncs at once from half of that.

**Cost.** A read replica that replays faster than its disk can sync now goes at the disk's pace.

**Test.** `TestReadReplicaWhoseLogHasNoRoomStopsTakingEntries` failed without the fix.

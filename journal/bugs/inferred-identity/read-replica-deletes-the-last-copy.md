# A read replica deleted the last copy of the data

**Status:** fixed.

**Found by** a model-run test of membership. The journal had left it on purpose.

**How it showed.** All voters lost their disks and founded again. The read replica followed them, and deleted its file. It did the same after a restore of an older backup.

**Cause.** A read replica's old disk counted as superseded by any cluster.

**Fix.** It is judged as a voter's is: deleted only once its own cluster has gone on from it, and otherwise moved to `kept/`. It also [follows no empty cluster](read-replica-follows-another-store.md).

**Not chosen.** Keeping only the newest such disk: a second restore would evict the last copy.

**Cost.** Each restore leaves a file in `kept/` on each read replica, and raises `SwaplineDiskKept` there.

**Tests.** `TestReadReplicaKeepsItsFileFromBeforeARestore` failed without the fix.

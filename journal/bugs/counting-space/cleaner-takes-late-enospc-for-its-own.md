# The cleaner committed a write that a full disk had dropped

**Status:** fixed.

**Found by** a model-run test of the disks' vetting.

**How it showed.** A file system dropped the last write of one step of a defragmentation, and gave ENOSPC to the next write, as NFS does.
The next commit named the dropped extent, and the sole voter never started again.

**Cause.** The cleaner took any ENOSPC for a refusal of its present step, while the extents of earlier steps were still unsynced.

**Fix.** Each merge syncs before it counts. Whatever a refused write may be reporting then belongs to the merge that is thrown away, and a failed sync stops the replica.
Two other ways were set aside by reasoning. Failing the file at each such ENOSPC would make a full local disk fatal. Undoing all merges since the last commit needs a second copy of the heaps.

**Cost.** One sync of the state file for each merge, which writes up to 16 extents. Its time was not measured.

**Test.** `TestWriteThatIsReportedLostOnlyLaterIsNeverCommitted` (btree).

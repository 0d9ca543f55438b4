# A restore took two archives of one cluster for one history

**Status:** fixed.

**Found by** a model's reading, as [a lead](../../reviews/leads-at-f7ed10af.md), and then shown on real processes.

**How it showed.** A voter was rolled back. The archiving replica's directory was new, or was reverted too, and one place got copies from before and after.
`--until 23` restored one of the two revisions 23, with no word of the other.
With made-up files, a time in the later history also restored a state of the earlier one. That takes one file which begins before the fork, and passes the earlier history's end.

**Cause.** A replica begins a new era only for a rollback that its own directory shows. The restore assumed that two directories of one cluster have the same revisions, and that one era has one history.
It compared a file with the one before only at its start, and `snapshot status` joined spans without regard to their directories.

**Fix.** A restore to a revision compares its file with every other of that cluster which first reaches the revision, and refuses at a fork (`archive/histories.go`).
Files that overlap are compared at the last entry that both have. The status has a span for each directory's era.

**Cost.** A revision just before the fork is refused too, if both files go on past the fork. A time reaches it.

**Limits.** Another directory's history counts only if it has the revision in a file of changes, and not just as a base. A fork within one epoch shows only if the two files share an index.

**Tests.** `TestCopiesOfAnArchiveFromBothSidesOfARollbackAreNotOneHistory` (both cases) and `TestATimeOfOneHistoryRestoresNoStateOfAnother` failed without the fix.
`TestARevisionOfTwoReplicasIsRefusedOnlyIfTheirHistoriesDiffer` shows that two archives of one history still restore.

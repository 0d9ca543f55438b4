# A defragmentation could report success and leave a compacted value

**Status:** fixed.

**Found by** reading the code, in a model-run review.

**How it showed.** A voter that was taking a file reported success with a compacted value in its old one. So did one whose peers were gone, though it could have missed any compaction. In a package test, a value stayed in the file under a pin like the audit's.

**Cause.** A replica that was behind or cut off went ahead with the compactions that it had. And a purge erases only holes, so it leaves what any pin holds.
The manual says so of scans, backups and transfers, but an operator cannot know of an audit or of the scrub.

**Fix.** A linearizable read at the file's own floor tells whether the cluster has compacted further. If so, or if there is no answer, the replica still defragments at once, since it may need the room.
It then waits until it has caught up and does so again, or answers `Unavailable` if it is cut off. The first try made every lagging replica wait, and an existing test rightly
refused that: one that is taking a file and lacks no compaction has nothing to wait for.
The audit and the scrub declare their pins. If anything was held back, the call waits for those and erases the holes once more.

**Cost.** `defrag` fails on a replica without a leader, though the room is got back, and can wait for one audit's hash.

**Tests.** `TestReplicaThatIsCutOffReportsNoFinishedDefragmentation`, `TestLaggingReplicaReportsNoDefragmentationThatLeavesAValue` (lab/scenarios); `TestDefragmentationErasesWhatAnInspectionHeld` (backend).

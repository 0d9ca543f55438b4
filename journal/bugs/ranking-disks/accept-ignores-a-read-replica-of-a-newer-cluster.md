# `accept` went on from a disk that had missed a restore

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** A voter missed a restore that a read replica followed. After a later loss of the majority, the cluster started from that voter's disk, without any write since the restore.

**Cause.** A claim to another cluster was dropped, yet its replica counted as heard.

**Fix.** Such a claim stops the founding, unless the disk's epochs show that its cluster was founded from the claim's, or the claim is of another store.

**Cost.** A read replica that missed the second of two restores from one backup must be stopped and given up.

**Tests.** `TestFoundersAndAReadReplicaOfWhichOneMissedARestore` (lab/scenarios).

# `accept` let the wrong side of a dispute win

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** One voter's file was altered, and it was in dispute with another while the third was down. The right one stopped first, the third disk was lost, and every directory was accepted.
All three replicas then served the wrong value, in three runs of three. No audit could object, since they had one file.

**Cause.** `accept` dropped the disk's note of the dispute, and founders were ranked by their logs alone.

**Fix.** An accepted disk keeps the note until it founds a cluster, and tells the other founders. Two disks with different contents are not ranked if either has one. `accept` warns of it too.

**Cost.** The operator must choose one disk, even among several of the right side. A copy that is accepted to be read still founds a cluster alone.

**What is left.** A difference that no audit has seen is not known to anybody, so the longest log wins.

**Test.** `TestDisksThatWereInDisputeAreNotRanked`.

A model-run test of the fix read it, and repeated its tests on two cores and with the race detector.

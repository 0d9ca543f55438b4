# A log without its `marks` passed for whole

**Status:** fixed.

**Found by** a model-run test of the recovery tools.

**How it showed.** A sole voter lost its last segment and `marks`. It served under its old ID without its last five writes, and used their revisions again.

**Cause.** A missing `marks` was made anew, blank, and a mark that failed its checksum was read as zero. Either way any end of the log was believed.

**Fix.** `marks` is made before the first segment, so segments without it are damage. So is a file that is short, fails a checksum or is all zeros.
One blank mark is still accepted, since both releases could leave that on a sound disk.

**Cost.** A voter that loses only `marks` now rejoins as a new member, and a sole voter needs `swapline accept`.

**Tests.** `TestLostMarksAreDamage`, `TestMarksOfEarlierReleasesAreAccepted` (raftlog).

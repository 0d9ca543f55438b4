# A fresh snapshot of an archive's volume restored with no point

**Status:** fixed.

**Found by** a model's reading of [the fix for copies](linked-copy-of-an-archive.md).

**How it showed.** An archive's volume was reverted, and restored within a minute with no `--until`. The store lacked a write that had been archived.

**Cause.** A copy was told by inodes and birth times, and a snapshot keeps all that is on the volume.

**Fix.** The replica's lock is not on the volume. A restore with no point now also requires that the lock is held.

**Cost.** Once the archiving replica has stopped, a restore needs `--until` at once, and not after a minute. The refusal names the point. A replica that opens its archive in the very microseconds of that check finds it locked, and must be started again.

**Tests.** `TestFreshVolumeSnapshotOfAnArchiveNeedsAPoint` (lab/scenarios), which was expected to fail, and `TestACopyThatMayLackItsNewestFilesNeedsAPoint` (archive).

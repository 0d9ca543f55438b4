# Revisions repeated after restores in quick succession

**Status:** open in part. What remains is a [known issue](../../../docs/known-issues.md).

**Found by** a model-run test of the operator's tools.

**How it showed.** A backup of a cluster that had just been restored was restored twice. Both clusters started at one revision, so fencing tokens repeated and a resumed watch skipped events.

**Cause.** The start was the later of the clock and a billion above the file. Once the file's revision was itself a time, the second won for 1,000 s, and it depends on the file alone.

**Fix.** The clock is taken whenever it is past the file's revision and in 2020 or later. Only otherwise is the billion added.

A model-run test of that fix found it again with etcd's usual `--bump-revision 1000000000`, which put a young backup ahead of the clock, so that two restores both got the billion.
The seed now records the bump. The start is the later of the clock, and the bumped revision plus half the time since the backup's own. So it rises from one restore to the next,
by a revision every two microseconds, until the clock overtakes it.

**Not chosen.** A cluster can still start in the future: under a clock that is ahead, or with a `--bump-revision` that passes the clock. A later restore of an earlier backup, or with a smaller bump, has no trace of that in the file or the clock,
and two restores of a backup that is itself in the future start alike.
Adding the bump to the clock would order restores with equal flags, but would put every bumped cluster in the future, where now only one from a young backup is.

**Cost.** None.

**Tests.** `TestRestoresInQuickSuccessionRepeatNoRevision` and `TestBumpedRestoresRepeatNoRevision` failed without the fix. `TestRestoreAfterOneUnderAClockThatWasAheadRepeatsNoRevision` is expected to fail: [what is left, and why](revisions-repeat-after-a-start-in-the-future.md).

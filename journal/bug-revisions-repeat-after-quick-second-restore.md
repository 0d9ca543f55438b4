# Revisions repeated after restores in quick succession

**Found by** a model-run test of the operator's tools.

**How it showed.** A backup of a cluster that had just been restored was restored twice. Both clusters started at one revision, so fencing tokens repeated and a resumed watch skipped events.

**Cause.** The start was the later of the clock and a billion above the file. Once the file's revision was itself a time, the second won for 1,000 s, and it depends on the file alone.

**Fix.** The clock is taken whenever it is past the file's revision and in 2020 or later. Only otherwise is the billion added.

**Not chosen.** A cluster can still start in the future: under a clock that is ahead, or with a `--bump-revision` that passes the clock. A later restore of an earlier backup has no trace of that, in the file or the clock.
Adding the bump to the clock would order restores with equal flags, but would put every bumped cluster in the future, where now only one from a young backup is.

**Cost.** None.

**Tests.** `TestRestoresInQuickSuccessionRepeatNoRevision` failed without the fix. `TestRestoreAfterOneUnderAClockThatWasAheadRepeatsNoRevision` is expected to fail.

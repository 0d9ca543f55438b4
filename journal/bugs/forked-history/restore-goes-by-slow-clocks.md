# A restore went by slow clocks, though one founder had the right time

**Status:** fixed.

**Found by** a model-run reading of the known limits.

**How it showed.** By reading: an older backup is restored while most founders' clocks are behind the start of the last cluster. The new cluster then starts below revisions that clients have seen.

**Cause.** The founders waited only for a clock that was behind their median. Most clocks behind look like one clock ahead, which was let through.

**Fix.** Restored and accepted founders wait while any clock that has been set is over a minute from the median, and name it. A forced promotion still passes over a clock that is ahead, since its files have the last cluster's revision.

**Cost.** One fast clock holds up a restore until it is corrected.

**Left.** If all clocks agree and no read replica answers, the founders' inputs are those of a first restore at that time, which must start there. A restore from an archive has one more input. It is now refused if it would start at the clock while any era has a later revision, and names the bump that passes that. `TestRestoreOfAnEarlierEraStartsAboveTheWholeArchive` (lab/scenarios) holds it. Before, that restore repeated revisions.
A model-run test of that fix restored one point in the future twice, and got the same revisions. The founding now passes the archive's highest too (`TestRestoresOfOnePointInTheFutureRepeatNoRevision`).

**Tests.** `TestOneFoundersWrongClockRepeatsNoRevision` and `TestMostFoundersClocksAheadStartNoClusterInTheFuture` (lab/scenarios). Both used to expect a start while one clock was ahead.

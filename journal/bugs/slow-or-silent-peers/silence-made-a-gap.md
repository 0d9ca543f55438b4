# A short network cut left a lasting gap in the archive

**Status:** fixed.

**Found by** a model-run test of the operator's tools, which cut the archiving replica off for 15 s while it fetched missed entries.

**Cause.** Four fruitless searches made a gap, whatever the reason. A sole voter with `--fan-out 1` always refused, since the replica's own feed had the place.

**Fix.** Only answers that a log is too short count. If some replicas say so and others are silent, the archive waits 30 s, because a voter that is gone for good must not stop it. The fetch needs no place at its upstream.

**Tests.** `TestSilenceMakesNoGap` and `TestArchiveFetchesFromAVoterWhoseOnlyPlaceItHas`.

**Cost.** With a voter down, a new era begins 30 s later. An upstream of the fourth release still refuses while it has no room, and the archive lags until it has, or has trimmed its log.

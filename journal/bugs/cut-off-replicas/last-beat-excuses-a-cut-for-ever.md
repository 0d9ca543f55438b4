# A read replica that was cut off while the voters were late never sent its holders away

**Status:** fixed.

**Found by** a model, rerunning the case of [a cut after a pause](pause-passes-for-a-longer-path.md) on its fix, on full cores.

**How it showed.** Two rounds lost 22 and 17 of 72 leases. In the second, a build that printed the verdict's inputs showed a move time of under 0.9 s, and "as slow elsewhere" for all 11 s of the cut.

**Cause.** A replica keeps its holders while renewals are late on most voters. A read replica learns that from its upstream's beats. The news was meant to lapse after 2 s,
but only a review drops it, and a read replica reviews at each beat. So the last beat before a cut stood for good.

**Fix.** With no upstream and no stand-in, the news lapses 1.5 s after the last beat, as that of leaderless voters does, or after the time for a move if that is longer.

**Rejected.** Letting it lapse at any replica that hears no beats. One that is busy applying, or that renews through a stand-in, does reach the late voters, and its holders would do no better elsewhere.

**Cost.** In an overload, a read replica that finds no current replica for 1.5 s now sends its holders away. A cut while the voters are late is still declared after 1.5 s, not 0.7 s.

**Test.** `TestLastWordOfLateVotersDoesNotExcuseACutOffReplicaForLong` failed without the fix.

# A stop cut off the progress of a client other than Go's

**Status:** fixed.

**Found by** a model-run review of the fixes to watches.

**How it showed.** A stream with more events queued than its window holds was reset 200 ms into a stop. Its quiet watch got no progress, so npm's `etcd3` would resume it from a revision that may be compacted.

**Cause.** Only a moved stream [had been given 4 s](quiet-watch-cancelled-by-a-move.md). The others had their progress queued, and were then ended with the keep-alives.

**Fix.** At a stop the hub ends every stream in one way: progress, then the end, within 4 s.

**Cost.** Any client that has stopped reading a watch holds up a stop for 4 s, as Go's already did.

**Test.** `TestAStopTellsAnyClientWithABacklogWhereToResume` failed without the fix.

A model-run test of the fix kept six `etcd3` clients watching a busy and a quiet key through nine stops and compactions. None missed or repeated one of 1,606 events, and each stop took under 40 ms.

# Observe skipped values just before a clean stop

**Status:** fixed.

**Found by** a model-run test of clients. With a Proclaim every 10 ms, a stream jumped over several values at 31 of 32 stops.

**Cause.** A stop ends every watch at once, and other streams 200 ms later. Observe took the end of its inner watch for a compaction, and went on from the newest value.

**Fix.** An inner watch that a stop has ended resumes after its last event. Lock and Campaign wait through the same code.

**Cost.** None.

**Test.** `TestObserveSkipsNoValueAtACleanStop` failed 3 runs of 3 without the fix.

# A busy read replica kept a dead upstream

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** Its upstream was killed while it applied a long command. It answered no linearizable read until the command ended, 3 to 22 s later.

**Cause.** With its applier's queue full it stopped reading the feed, and so saw no close. It sent nothing either, so a sound upstream dropped it after 3 s.

**Fix.** It goes on acknowledging while it waits, unless it has stalled. That keeps a sound feed, and fails on a closed one.

An upstream that went silent without closing was [a second bug](busy-read-replica-keeps-a-silent-upstream.md).

**Cost.** None.

**Test.** `TestReadReplicaInsideALongCommandLeavesADeadUpstream` failed without the fix.

# A voter that was promoted during a failed hand-over stayed unhealthy

**Status:** fixed.

**Found by** a model-run test of the disks' vetting.

**How it showed.** A promotion committed while the leader was handing over to a voter that was down. The command timed out, and the new voter failed `/readyz` until the next write.

**Cause.** Raft drops proposals during a hand-over, and the marker was tried once, on the assumption that another would lead.

**Fix.** The leader remembers that it owes a marker, and tries at every heartbeat.

**Cost.** None.

**Test.** `TestAMarkerThatAFailedHandOverDroppedIsAppendedAfterIt` (raftnode).

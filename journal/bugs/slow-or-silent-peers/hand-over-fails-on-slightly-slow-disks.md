# A hand-over failed on slightly slow disks

**Status:** fixed.

**Found by** a model-run test of leases on real processes.

**How it showed.** With five voters and syncs of 180 ms, the successor lost its election. Writes paused for 3.8 s, and 6 of 10 leases of 5 s were given up.

**Cause.** The leader keeps a hand-over going for eight syncs, but syncs were counted in whole heartbeats and rounded down, so 180 ms read as 0 or 100. It took writes again while the successor was syncing its vote.
The voters refused the shorter log, but had left the leader's term, and only the loser hurried to stand again.

**Fix.** A sync of a heartbeat or more is timed exactly (`health/meter.go`). Quicker ones still count as zero, so a healthy replica's report does not change. A voter that refuses a successor stands in its turn.
Eight hand-overs in the same test paused writes for 1.3 to 1.6 s, and cost no lease.

**Not chosen.** To take no write until the term changes would stop the cluster for good behind a successor that never stands.

**Cost.** Limits that allow for syncs are up to a heartbeat longer for each sync, while syncs take over a heartbeat.

**Tests.** `TestEveryHandOverSucceedsOnSlightlySlowDisks` (simulator) failed without the fix. `TestAVoterThatRefusesASuccessorStandsSoon` and `TestASyncIsTimedExactlyUnlessItIsQuickOrTheProcessWasPaused` cover the parts.

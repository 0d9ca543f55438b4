# Stopping a leader on slow disks costs leases

**Status:** fixed.

**Found by** a model-run test of leases under faults.

**How it showed.** All three voters' syncs took 300 ms, and the leader got SIGTERM. Go clients with all three endpoints gave up 26 to 30 of 30 leases of 5 s, and some of 10 s. Puts got `no leader`.
Stopping a follower on those disks cost none. At 500 ms, `move-leader` and `drain` failed too, and release f7ed10af also lost leases.

**Cause.** The logs of one run at 300 ms show this:

| After SIGTERM | Event |
|---|---|
| 2.0 s | The first hand-over times out. Puts that it held up are answered. |
| 2.9 s | The leader begins another, "to a preferred voter". |
| 4.9 s | The last hand-over times out. Puts sent from about now get `no leader`. |
| 7.0 s | The old leader has exited. |
| 9.0 s | A leader is elected. |
| 12.1 s | It logs its first answers to puts. |

A trace at 500 ms showed the rest. Raft abandons a transfer after one election timeout, and takes proposals again. By then the successor had been told to stand, but was still syncing its own vote.
So it stood with a log that had fallen behind, and lost. The stopping leader also left after 2 s, whatever a sync took.

**Fix.** The leader begins an abandoned transfer again at once, for up to eight of the recent syncs (`Succession.prolong`). A stop and `move-leader` wait that much longer. Quick disks see no change.
Until the votes begin, leases are [renewed without the log](../../decisions/leases/direct-renewals.md), which has the numbers.

**A wrong turn.** At first the transfer went on only while the successor answered heartbeats. One that stands answers none, so it was abandoned as before, and the longer wait made the gap 9 s in place of 7.

**A second fix.** The voters' sync and mark of their votes, and of the new leader's first entry, still took about six syncs with no renewal. Now [all members together renew leases](../../decisions/leases/renewals-without-every-member.md) meanwhile. A sync of what voters have heard of each other's disks is often in the way, and is one of the six.

**Tests.** `TestLeadMovesOnSlowDisks` and `TestStoppingALeaderOnSlowDisksEndsNoLeaseOfSixteenSyncs`. `TestStoppingALeaderOnSlowDisksEndsNoLiveLease` has a lease of ten syncs. `TestKeepAlivesWaitForNoSyncInARollingRestartOnSlowDisks` (simulator) failed without the second fix.

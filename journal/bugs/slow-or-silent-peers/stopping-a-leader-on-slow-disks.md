# Stopping a leader on slow disks costs leases

**Status:** open.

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

The rest is from reading the code, and no trace has confirmed it:

- A successor must acknowledge the last entry. That can take three syncs: the batch under way, its own, and the mark. Raft takes no proposal meanwhile, and abandons the transfer after one election timeout.
- `Shutdown.HandOver` allows 2 s and three round trips, whatever a sync takes. `MoveLeader` allows for syncs, but does not begin an abandoned transfer again.
- A vote takes a sync and a mark at the candidate, and again at each voter.

**Attempt.** It was reproduced, but no change was tried: there was no time to test one against the failover tests. Longer limits alone may not do, since leases go unrenewed for the whole of a transfer, and even a clean one takes about nine syncs up to the first commit.
What is left to try is to keep a transfer alive while the successor syncs, to add the sync time to the shutdown's limit, and to find what takes the 3 s after the election.

**Test.** `TestStoppingALeaderOnSlowDisksEndsNoLiveLease` (lab/scenarios), expected to fail. It lost a lease in 9 of 10 runs, and never before the stop.

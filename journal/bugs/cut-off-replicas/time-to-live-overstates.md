# TimeToLive promised time that the next leader did not give

**Status:** fixed.

**Found by** a model-run test of the core at f7ed10af, as a lead.

**How it showed.** About 230 leases of 8 s were polled to their end, while voters were killed, paused or cut off and the lead moved. In four runs, 65 to 172 ended sooner than an answer had said, by up to 1.3 s.
None ended before its TTL. With no fault, or only handovers, no answer was wrong.

**Cause.** A voter that applies a grant late, or whose clock stands while it is away, times the lease late. It answered by that timer alone.
It also did so once it had lost the lead, since a read round succeeds under the next leader too. A leader that was paused for 6 s overstated by 5 s.

**Fix.** The leader asks the voters that keep up for their timers, and gives the least (`leasing/timeleft.go`). Each answers once it has applied what the leader had, so no renewal is missed.
A replica that no longer leads by then passes the call on. The four runs then had no wrong answer. No timer changes, so no lease ends sooner.

**Wrong turn.** Asking the voters alone left up to 51 in a run. Those answers came just as a cut healed or the lead moved, which showed the second cause.

**Cost.** A round trip to the farthest member. One that has just gone dark adds 50 ms. At first each poll was also a call to each voter, [which overwhelmed the leader](../shared-queues/polls-of-time-to-live-overwhelm-the-leader.md).

**A member that gives no timer** could lead next, and end the lease sooner than was said: by 3.9 s in `TestTimeToLiveHoldsUnderAVoterThatWasOutOfReach`.
From cluster version 6 the leader then commits its answer, and each member lengthens a timer that is shorter. The entry writes nothing to the file.

| Weighed | Why not |
|---|---|
| Commit an ordinary renewal | Polling would keep an abandoned lease for as long as a voter is down |
| Answer with the least that any timer could have, by real time | A leader that has restarted knows no such time, and would say 0 for a lease of an hour |
| Have a new leader take the latest timer of a majority | One restarted voter would give every abandoned lease a new TTL |

The promise has half of a lease's slack. With all of it, each second of polling would add a commit's time to the lease.

**Tests.** `TestTimeToLiveHoldsUnderTheNextLeader`, and `TestPausedLeaderOverstatesNoTimeToLive`, which failed 3 of 5 runs without the fix.
Another voter's timer could now hide the fault that `TestLeaseKeepsItsAgeWhenTheLeadReturnsToAVoterThatWasAway` looks for. So it also awaits an expiry, and fails if loans are taken out.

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

**Cost.** A call to each voter, and a round trip to the farthest. One that has just gone dark adds 50 ms.

**Left, by reasoning.** A voter that is out of reach, behind or on f7ed10af gives no timer. If it leads next, and its timer is the earliest, the lease still ends sooner than was said.

**Tests.** `TestTimeToLiveHoldsUnderTheNextLeader`, and `TestPausedLeaderOverstatesNoTimeToLive`, which failed 3 of 5 runs without the fix.
Another voter's timer could now hide the fault that `TestLeaseKeepsItsAgeWhenTheLeadReturnsToAVoterThatWasAway` looks for. So it also awaits an expiry, and fails if loans are taken out.

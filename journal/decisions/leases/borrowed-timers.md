# Borrowing the leader's lease timers

**Status:** current.

**Problem.** In the benchmark's dark zone, [abandoned leases ended 29 s late](../failover/riding-out-failures.md). Timers are not replicated, so a voter counts a full TTL after a restart or a swap, and its clock stands still while it is cut off.
That had mattered only if such a voter happened to win an election. With priorities, the lead goes to it two seconds after it has caught up, every time.

| Option | Why not |
|---|---|
| Hand over only once the successor's timers are a TTL old | One lease of an hour would keep the lead from its zone for an hour |
| Let any voter propose an expiry | A stamp makes that safe for answered keep-alives. But only the leader knows what is committed, and whether holders are held up |
| Send the timers with a hand-over | It would hold up writes, and miss an election |
| Keep deadlines in the file | Each keep-alive would write again |
| **A member that has caught up asks the leader** | Chosen. No lease gets less time than the leader would have given it |

A member asks after a rebuild, and after its clock has stood still for 2 s in all. It takes pages of 8,192 timers, at about 16 bytes each by reckoning. Their cost at a fleet's size was not measured by itself.

A borrowed timer must not be older than a renewal that the borrower has applied. So the leader first applies up to the borrower's index, and timers that restart after the request are left alone.
Taking out either guard fails `TestBorrowedTimerYieldsToARenewalThatTheLeaderHadNotApplied`. Each loan adds the 700 ms that the leader's clock may yet give back.

**Result.** A lease of 600 s had 588 s left when the preferred voter came back. Without the loan, that voter then gave it 597 s after a kill, 598 s after a pause, and 592 s after a partition.
With it, `TestLeaseKeepsItsAgeWhenTheLeadReturnsToAVoterThatWasAway` passes for all three. The benchmark's extra TTL of patience is gone again.

In `proxied`'s dark zone they ended 11.5 s late with 12,500 machines. Most of that is probably the clients', whose last keep-alives wait at a frozen replica until a ping fails after 12 s.
With pings that fail after 3 s, and 5,000 machines, it was 1.7 s. Each is one run, on busy cores.

**A wrong try.** At first a leader simply dropped the wish to borrow. One that wakes from a pause still thinks that it leads, so the paused case failed in one run of two. It now asks once it has stepped down.

**Left.** A voter that is elected before it has followed anybody still counts a full TTL, as after a power cut.

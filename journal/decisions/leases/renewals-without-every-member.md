# Direct renewals need neither every member nor a leader

**Status:** current.

**Problem.** [Direct renewals](direct-renewals.md) needed both. In the simulator a keep-alive took 4.7 s with a voter down and syncs of 1.5 s, and 2.4 s in a leader's stop with syncs of 500 ms.
Whatever replaces them must end no lease early, and bring none back.

## Without a member

| Option | Verdict |
|---|---|
| A majority restarts its timers, and a new leader merges a majority's | Not built. The timers are in memory, so two changes of members within a TTL leave no majority that remembers, and every change of leader would have to merge before it expires or lends |
| Every new leader counts a full TTL | Not built. An abandoned lease would outlast leaders that keep changing (lease-13) |
| A member trusts its timers only for a time after the leader's word | Not built. Any outage longer than that time resets all ages |
| **The log warns the member** | Chosen |

The leader commits an *excuse* that names the member, and then leaves it out. Nobody leads without applying that entry, whatever the membership has become. It changes nothing in the file: a member that starts or swaps assumes that it was excused.

An excused member's timers are not *assured*. They become so in two ways (`lease/assurance.go`):

- **A loan.** Its first request ends the excuse at the leader, which restarts its own timers before it looks who is excused. The member then lengthens its timers to the leader's, as well as shortening them.
- **Taking office.** It counts a full TTL from its first commit, after which no earlier leader can pass a read round.

A member is excused once it has hung up or been silent for 2 s, even on quick disks, since the entry is slow once the disks are. On slow disks it is also excused when it is leaving or sick, or fails a call.

| Danger | Guard |
|---|---|
| A new leader acts before it has applied an excuse | It ends, lends and renews nothing until it has applied an entry of its term |
| An excuse is applied during a loan | Lapses are counted, and a loan mends only those from before it |
| A loan comes while the excuse is being committed | The leader notes the excuse before it proposes it, and the loan removes the note |
| The lead moves during a loan, and pages are skipped | Each page names the term |
| A deposed leader proposes an old expiry when it leads again | The proposal ends with the term |

## Without a leader

If *every* member restarts a timer and none has proposed its end, it does not matter who leads next. Each also judges the keep-alives at its own commit index, and the highest counts, since every commit was first known to some member. One that may have forgotten a commit or a proposal refuses.
It takes two rounds, which show that no loan came between (`leasing/interregnum.go`). A member that stops on slow disks stays until it is excused, so the two ways leave no gap.

The same with only a majority would need each voter to vet its uncommitted log, and a dead leader's expiry could still commit later. It was not built, so [a crash on slow disks](../../bugs/slow-or-silent-peers/slow-sync-while-a-member-is-down.md) still waits.

**A wrong turn.** Members used to wait until they had applied the leader's index before they restarted timers. A successor that stands hears of no more commits, so in 10 of 25 simulated rolling restarts a keep-alive waited up to 1.7 s. The wait bought nothing: a timer that starts later only runs later.

**A gap,** found by a model-run test on real processes. At first an excused member refused too, so a hand-over beside a drained voter cost leases. An excuse makes a member forget nothing, so it now takes part (`TestKeepAlivesWaitForNoSyncInAHandOverBesideAnExcusedVoter`).

**Another,** from the same test. A member that had missed one call got no loan for 3 s, so if it was handed the lead meanwhile, a lease of 30 s ended after 53 s. Only a second miss soon after a loan now waits (`TestALeaseKeepsItsAgeUnderAVoterThatMissedOneDirectRenewal`).
That is a [known issue](../../../docs/known-issues.md#on-slow-disks-a-voter-that-keeps-pausing-can-reset-the-leases-ages). With no wait at all, a member that always misses would send most keep-alives through the log, and a lost lease is worse than a late one.

## Evidence

`TestDirectRenewalsEndNoLeaseEarlyAndBringNoneBack` has 30 tenants let their leases run low and renew them once or twice, with syncs of 250 ms, while voters are cut off or restarted and then given the lead.

| Planted fault | Caught by |
|---|---|
| A loan does not lengthen | That test, in 3 of 3 runs |
| Members restart no timer while there is no leader | That test, in 3 of 3 runs |
| An excused leader keeps its timers | Not by that test, since the wait after an outage hid it. `TestAnExcusedVoterThatLeadsAtOnceEndsNoLeaseEarly` was added, and catches it |

In the two stories of the first paragraph, no keep-alive now takes half a sync, or one sync.

## Cost

- A new kind of command, from cluster version 7, and a new call, which release 6 refuses. Loans have two more fields.
- One entry and one loan for each absence of a member, while leases exist. A voter that leads straight after an absence counts a full TTL.
- On slow disks a stop takes up to four more syncs.

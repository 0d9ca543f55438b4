# On slow disks, leases are renewed without the log

**Status:** current.

**Problem.** Go's client waits for under two thirds of a TTL. A keep-alive in the log waits for up to three syncs, and for about nine across a hand-over.
[Three attempts](../../bugs/unnoticed-damage/unmarked-batch-is-lost-unnoticed.md) had rearranged those syncs, and none helped: the mark must follow the batch, and a keep-alive cannot pass the writes before it.

| Option | Verdict |
|---|---|
| Lengthen a lease to 30 syncs, and answer with that TTL | Not built. A lease keeps the TTL that was asked for |
| Ask for votes before the candidate's own is synced | Not built. It saves two syncs in nine, and a grant could outlive the log that it was given for |
| Acknowledge entries of keep-alives from memory | Not built. Raft's acknowledgement covers the writes before them too |
| **Restart the timers directly** | Chosen |

A keep-alive's entry usually [writes nothing](cheap-keep-alives.md). It only restarts a timer on each member, and a restart forgets timers anyway. So its sync buys nothing but this: whoever leads next has it.
Reaching *every* member buys the same. While a sync takes 200 ms or more, the leader does that (`leasing/direct.go`).

| Danger | Guard |
|---|---|
| This leader has proposed the lease's end | The timer is marked, and the batch takes the log |
| An earlier leader has, and that is now a job | Every batch takes the log until the job ends |
| A late call meets a new lease with the same ID | It is refused, and no timer is ever shortened |
| A successor has proposed it | A read round follows the restarts, and the lead must not have moved |
| The lease or the right has gone | The answer comes from the state after that round |
| A loan brings back an old timer | The leader restarts its own first, and a member in an earlier term refuses |
| The disks turn slow with a keep-alive in the log | After 200 ms the direct way runs beside it |
| A member is away | The log, as before. The next try is a second later |

A model-run tester found the second and third, which the first version lacked.

**Results.** Three voters on a busy machine, with syncs and marks slowed. The slowest of 120 renewals around a stop of the leader, in two runs each:

| Syncs | Release 5's way | With [the hand-over kept going](../../bugs/slow-or-silent-peers/stopping-a-leader-on-slow-disks.md) | And direct renewals |
|---|---|---|---|
| 300 ms | 5.1, 4.2 s | Not run | 1.5, 2.8 s |
| 500 ms | 7.2, 7.1 s | 5.0 s (one run) | 3.4, 3.1 s |

Forty seeds of the simulator with slow disks, kills, pauses and partitions broke no promise. [On quick disks](../../bugs/shared-queues/polls-of-time-to-live-overwhelm-the-leader.md#cost) it costs a timer for each batch.

**Left.** At first it needed a leader and every member. [Excuses, and renewals with no leader](renewals-without-every-member.md), came later.

**Tests.** `TestSlowSyncsOfTheLogAndItsMarkEndNoLiveLease`, `TestRenewalWithoutTheLogHoldsUnderTheNextLeader`, `TestTimerIsRestartedWhileItsLeaseIsStampedButNotOnceItsEndIsProposed`.

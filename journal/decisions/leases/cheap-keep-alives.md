# Keep-alives that write nothing

**Status:** current.

**Problem.** Starved voters [lost leases](../../bugs/long-commands/steps-crowd-out-keepalives.md) that one Go client held: 40,000 of 3 s, about 27,000 keep-alives a second. The third release seemed to bear more.

**Measuring.** Three voters and the client shared four cores. Either busy loops ran beside them, or the leader was paused for 55 ms in each 60. A run of 10 s recorded each process's CPU for one answer,
the renewals that the follower and the leader counted, and the longest gap between two answers for a lease. That is 1.6 s at best, and over 3 s a lease can be lost.

## Causes

The guess was that a keep-alive had become dearer. It had hardly done so: beside 24 loops it cost the leader 6.8 µs against the third release's 8.2, and at rest 9.3 against 7.8.

1. **Haste added load.** The [budget for short leases](short-lease-budget.md), which the third release lacks, takes a wait of 400 ms for a sick endpoint. A burst of 20,000 keep-alives takes a starved leader that long.
   The follower then sent batches through a relay too: the leader counted 30,900 a second where the follower counted 26,500. It also ended the stream, and the client sent all again after half a second.
   These showed in the logs and counters of the second build below. No run isolated them in the first.
2. **The applier needed 5 µs for each,** in either release: half for the overlay, a quarter for the timers' tree, and a fifth for lookups. With a twelfth of a core that is 17,000 a second.
   Once answers take 500 ms the client repeats itself, and the load rises up to threefold.
3. **A stream held 4,096 unanswered,** which at 200 ms for a commit is 20,000 a second.

## Changes

Each row adds to the one before, and is one run. The machine's other cores were busy.

| Build | µs at rest: leader, follower with the stream, other follower | Longest gap beside 24 loops | Leases lost with a paused leader |
|---|---|---|---|
| Third release | 7.8, 9.7, 7.0 | 2.67 s | 10,245 |
| Before (`a8a9fc5`) | 9.3, 11.3, 7.6 | 2.12 s | 8,659 |
| Timers in an unordered table; bursts and 65,536 on a stream; sorted entries | 5.6, 6.4, 4.8 | 3.29 s | 18,559 |
| A client's own backlog counts before it is hurried | 6.6, 7.8, 5.2 | 2.49 s | 12,070 |
| A renewal writes nothing | 4.2, 5.1, 3.0 | 2.31 s | 14,156 |
| The applier remembers leases | 3.3, 4.2, 2.2 | 2.31 s | 0, with a longest gap of 1.76 s |

Beside 48 loops, the last build lost nothing in two runs, with gaps of 2.43 and 2.48 s. Between those, the third release lost 6,894. The build before lost none, but had a gap of 3.58 s.
So these runs did not show the third release bearing more. A client that shares the cores is starved too, which no server can mend.

- **Timers.** Followers never need their order, and the leader needs it five times a second. A restart fell from 1.2 µs to about 0.2. The search is a pass over a slice, skipped until the soonest deadline.
- **The stream** takes what has arrived as one burst, and answers in shared frames. A wider stream alone made the gap worse, since more of the wait fell under the budget.
- **The budget** allows 40 µs for each keep-alive that the client awaits, and a batch gets as much before a relay is asked. The cost: a stream with over about 12,000 unanswered leaves a sick endpoint only by the verdict, as in the third release.
- **Stamps.** A renewal was written only so that an expiry under way would be dropped. Now the leader stamps a lease that is due, and then ends it (`state/leasestamp.go`).
  The end of a lease that was ever renewed takes two commits and one more write. A leader that filters expiries by its own log would need neither, but the state machine could then not refuse a stale one.
- **The memo** (`backend/memo.go`). The lookup in the tree was still 1.4 µs, or 85% of the applier's time. A scan would serve only dense batches, and a cache for each commit of the file would never be hit.
  It holds about 40 bytes for each renewed lease, by reckoning.

**Steps no longer yield** to keep-alives; `b7e889c` is the last to do so. With a paused leader deleting 700,000 keys, the longest gaps were 1.92 and 1.77 s with that remedy, and 1.75 and 1.95 s without.
None of those runs lost a lease. Without it, the test of a starved leader passed three times of three on two cores.

Merging a client's repeats was not needed. They cannot share an earlier commit, since a lease must last from when the answered keep-alive was sent.

## A large fleet

500,000 leases had 100,000 keep-alives a second in random order, over 30 streams at three voters, all on four cores. Then 25,000 more leases with keys lapsed within a second. One run each, in the seconds of the lapse:

| | Slowest keep-alive, read, write | µs for each on the leader | Last key gone, after the last TTL |
|---|---|---|---|
| Before | 2,677, 251, 235 ms | 11.2, with the applier at its limit | Not within the run |
| After | 89, 16, 74 ms | 8.3 | 0.79 s |

The applier now takes 2.2 µs of that, with the expiries. Over half is cache misses in two maps, the memo and the timers. Most of the rest is the fixed cost of 700 commits a second, since these clients counted as eager.
A lease's first renewal still writes, and the first after each write still reads the tree.

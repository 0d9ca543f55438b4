# Voters that other programs starved passed for a full network, and refused writes

**Status:** fixed.

**Found by** [tests on processes that ran on full cores](../faulty-tests/margins-of-tests-on-processes.md#what-remains).

**How it showed.** Three voters shared one core with 100 busy loops for 12 s, and one user made 300 puts a second. Read rounds took 200 to 600 ms, and the voters refused writes that they could have carried.

**Cause.** When most voters' rounds are late, the throttle halves the writes in progress, down to eight. That relieves a full network, but not a wait for processors that others hold.
The same wait made 64 writes in progress look like a flood that had made them slow.

**Fix.** A replica that has reason to ask measures how late it wakes from naps of 2 ms (`cores/starvation.go`). The first 50 ms may be the cluster's own doing, and do not count.
With 10 ms, a flood on two cores excused itself: another user's median was 5.9 to 14.9 ms in eight runs, beside 6.1 to 9.7 with no such measure.
Five times the rest is taken off a round's lateness for the throttle, and added to the time that any write takes for a flood's target.

| Of 4,200 puts; one figure a run | Refused | Timed out |
|---|---|---|
| The gate and the line | 950 | 183 |
| [One queue](../../decisions/load/one-queue-for-writes.md) | 401 | 0 |
| With no throttle for late rounds at all | 362 and 228, as a flood | 0 |
| With this fix | 0, 0, 0 | 0, 0, 0 |

**What stays.** Reads that run out of time still get `too many requests`, which clients do not retry, and `swapline_network_congested` is 1.
That is meant: if most voters are late, another one cannot do better, whatever they are short of. With those loops 28 to 44% of the reads were refused.

**Cost.** A starved replica throttles later for a network that is full as well.

**Test.** `TestLateRoundsThrottleWritesOnlyIfStarvationDoesNotExplainThem`. No test starves real processes, since that would starve the tests beside it too.

# One queue for writes

**Status:** current. It replaces the gate of [containing a client](containing-a-client.md#fairness) and the credits of [a load is no flood](a-load-is-no-flood.md).

## The problem

A write could wait at the gate for floods, then in the throttle's line, and then for the leader's window, each with a deadline of its own.
The gate had a bound, probes that all replicas made at the same time of day, a pardon, two exceptions to that, credits, and a cut of the credits. Each had been added to correct the one before.
Three tests were expected to fail: [a flood on slow processors](../../bugs/shared-queues/a-flood-on-slow-processors-slows-others.md), [a large flood](../../bugs/shared-queues/a-large-flood-earns-a-credit.md) and [a late refusal](../../bugs/shared-queues/a-write-is-refused-after-its-deadline.md).

## Why no fixed window does

The aim was one fixed rule. But the manual promises two things: others' writes take at most three times as long beside a flood, or 10 ms more, and a steady load that the cluster can carry passes.
On busy processors a write's time grows with the rate, with no queue to blame. So a load at 60% of the capacity may take 21 ms where one write takes 3, and a rule that allows 13 ms starves it.
Until its backlog stops growing, a flood sends just what such a load sends. These options were weighed by arithmetic on the earlier measurements, and not built:

| Option | Why not |
|---|---|
| Users in turn at the leader's window alone | That window holds 25 ms of applying and more. Beside a flood it gave 94 to 151 ms, and the order of entry removes only part of that |
| A fixed number under way, even one that follows the cores | Three voters on two cores need about 80 in all. A fleet has 500 to 5,000, and a window that is too small refuses it for good |
| A fixed share of the applier's time | A flood that fills two cores uses about 30% of the applier, and an honest fleet on 24 cores about as much |
| A delay in proportion to the excess time | It never starves a load, but makes it ten times as late as it would be |
| A target of three times the usual, learnt only while nobody waits | A load that starts at once never teaches it, and a flood that rises slowly does |

So one guess stays, and it is the only one: whether the backlog grows.

## The design

- **One queue** at each replica (`serve/fair`), for floods and the throttle alike. Users are served in turn, so the throttle no longer keeps one user behind another's thousands.
- **One deadline** of 3 s, which the leader continues.
- **One rule for a flood's window.** Each write that ends gives back its place times the target, over the time that it took. The target is a commit and a half and 2 ms. A commit's time comes from the syncs and round trips that the replica measures anyway, so there is no probe.
  A user answers only for its share of a write's time beyond a commit, so eight equal users are left alone until writes take over 200 ms.
- **The target has four levels,** each four times the last, but for the part that slow disks or distance add. It rises while the backlog passes its highest mark. It falls to the least when the backlog has stood for 600 ms, or still grows at the top level.

## What failed on the way

| First form | What happened | Now |
|---|---|---|
| The rule for the window alone | The leader's writes are the quickest, so it took the whole flood, and the followers' windows fell to one. 43 writes were refused after 3 s | Two units more in each round, as in FAST TCP. The longest wait was then 1.1 to 1.4 s |
| A backlog grows if it is larger than at the last look | A client sends in fits: 1,000, 695, 896, 1,000. The flood rose to the top level, and another user's median was 23 ms | Only a new highest mark counts |
| One new highest mark raises the level, once a backlog is 450 ms old | A flood rose a level, kept it as a load does, and another user's median was 14 to 20 ms in two runs of four. The cause is inferred | Five in a row, or three from 2,048 writes |
| A queue stands if every write for 200 ms takes over 10 ms | Once the followers held the flood, its client fed the leader, where one quick batch ended the count. Three runs of twelve missed the limit | Slow time counts up and quick time down, from 6 ms. None of twelve missed |
| No least rate | By arithmetic, on processors that others keep full, a window of two would have had a plain bulk load refused | A user keeps a quarter of its best rate |
| The best rate of any 100 ms | Writes end in batches, so it was 18,000 a second where 10,000 could be carried, and an overload passed for a load | Rates are counted over 500 ms |
| Refused writes count as backlog | After an overload the backlog was so large that no growth showed, and the load was refused for ever | A refusal counts as growth |
| The time of a commit as a read replica's calls allow for it, with six round trips | A flood there would be slow only at nine times the usual | Two round trips |
| A commit counted as three syncs, and both the levels and a user's share multiplied all of it | In a model-run test with syncs of 100 ms and two floods, a third user's slowest put in each 2 s took 1.3 to 2.0 s, against 0.4 to 0.9 before | A sync and a half, and only the rest is multiplied. 0.6 to 0.9 s from the sixth second on, in one run |

## Measured

All runs were on a busy shared machine, with the files in memory. "Before" is c44954ff, or 725cdb44's parent where it says so.

**A flood.** Three voters on two cores, and 3,000 puts of 4 KiB in flight for 4 s. Another user's put takes 1.1 to 1.9 ms alone, and may take 10 ms more.

| | Its median put, ms | The flood's puts |
|---|---|---|
| Before, four runs | 7.8, 7.9, 8.4, 8.6 | 54,000 to 63,000 |
| After, twelve runs, some minutes later | 5.2 to 8.7, and 6.4 in the middle | 55,000 to 99,000 |
| At e86459da, eight runs | 5.6 to 9.2 | |

**An honest user,** with company. Five voters on ten cores, and puts of 300 B. Three runs each, in turns with 725cdb44's parent. No write was refused.

| | Before | After |
|---|---|---|
| 2,000 a second: p50, ms | 0.8, 1.0, 1.1 | 1.2, 1.1, 1.1 |
| 50,000 a second: p50; p99, ms | 2.8, 3.9, 4.3; 7.5, 11.2, 11.5 | 5.3, 6.9, 4.1; 15.2, 23.5, 10.6 |
| 3,000 in flight: puts a second | 124,000, 87,000, 106,000 | 102,000, 95,000, 114,000 |
| The same: their p99, ms | 241, 246, 94 | 93, 106, 78 |
| The same: the other user's p50, ms | 5.9, 6.6, 7.1 | 6.9, 7.5, 6.6 |

The machine's speed changed by a third between runs. The second row may still be a real cost: two earlier pairs gave 4.6 and 3.8 ms after, against 377 and 4.2 before. In that 377, the old gate had taken the load for a flood.

**In the model,** a load of 6,000 a second at 60% of the capacity waits once, for 395 ms at most, against 387 before. Eight equal loads, and two, are never held.

## Overload

`swapline bench --fault overload`, with three voters on one core, TLS and users, and no zones. Each fleet is about as large as that core holds, and its rates are multiplied for 10 s. One run each, at 725cdb44.

| Fleet | Times the load | Leases lost | Peak memory of a replica | Writes refused; longest wait for that | Back within the limits after |
|---|---|---|---|---|---|
| `kubernetes`, 22,000, before | 3 | None | 286 MB | 15,861; 1.3 s | 9.5 s |
| `kubernetes`, 22,000 | 3 | None | 286 MB | 7,891; 3.35 s | 3.5 s |
| `kubernetes`, 30,000, which is not held | 2 | None | 307 MB | 15,181; 3.4 s | 5.25 s |
| `direct`, 18,000, on 2,000 connections | 3 | None | 251 MB | None | 2.5 s |
| `proxied`, 6,000, which is barely not held | 4 | None | 306 MB | 650; 2.0 s | 7.5 s |

And at e86459da:

| Fleet | Times the load | Leases lost | Peak memory of a replica | Writes refused; longest wait for that | Back within the limits after |
|---|---|---|---|---|---|
| `kubernetes`, 24,000 | 2 | None | 285 MB | None | At once |
| `kubernetes`, 24,000 | 3 | None | 298 MB | None, and the slowest took 2.9 s | 9.25 s |
| `direct`, 22,000, on 2,000 connections | 3 | None | 351 MB | 7,249; 1.7 s | At once |
| `proxied`, 6,000, which is not held | 4 | None | 331 MB | 4,909; 2.1 s | 9.75 s |

The two times of over 9 s miss the benchmark's own gate of 5 s, as the old build's 9.5 s did. They were not traced. A fleet at its limit may miss a p99 in any later second, and that counts as not back.
In four runs the longest read was over 500 ms, at 0.7 to 1.7 s, and the last `direct` had 6% of its reads refused. That is the known limit of full processors. No fleet was overloaded at full size.

## What it costs, and what is left

- In an overload, the API servers' writes wait for up to 3 s before they are refused, where the throttle refused them after 1 s.
- Two floods at once on slow disks are held less tightly than before, since each answers for half of the queue. With syncs of 100 ms, a third user's mean put took 470 ms, against 355 before and 113 alone. Beside one flood it took 320, against 315. Each is one run.
- A user with a fixed number of writers, all of which are waiting, looks like a flood even if its load is steady behind them. It keeps at least a quarter of its best rate.
- A flood that follows a load of the same user's, within five minutes, is held only once writes take about 20 ms.
- The code is no shorter than the gate and the line were. It has one guess in place of five, and no timer that replicas must share.

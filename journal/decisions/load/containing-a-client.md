# Containing a client

**Status:** replaced in part. Floods of writes now wait in [one queue](one-queue-for-writes.md).

## The problem

On the third release, one user's 3,000 puts in flight took another's median put from 3-4 ms to 94-151, and nothing named that user.
With its rights taken away, each of its 900 puts was still a log entry. One team could fill the store for all.

## Refused writes

| Option | Verdict |
|---|---|
| Refuse by the replica's own file | A replica that lags would deny a write whose grant was acknowledged |
| A linearizable read before every write | Another round trip for all |
| **Screen by the file, and confirm only a refusal** | Chosen. 900 denied puts now add 0 entries |

The confirmation is the write itself, sent as a query. A query has always been authorised first and then found unknown, so it needs no new message.

A quota cannot be screened so cheaply, since its total is in the applier's memory. So a replica learns from a refusal which prefix is full, and tries only writes
under that. A trial gives up on a prefix with over 2,048 unflushed changes, which would cost more to add up than an entry does. A grant over a cap would need a scan of all leases, and is left to the log.

## Fairness

Fair queuing would not do: the delay is in the log and the applier, behind writes that are already ordered. A fixed four writes for each user passed, and cost the flood 80%.
So the bound follows the time that writes take. Three voters on two cores, with the flood above; a median put alone takes about 2 ms, and the aim is under 10 ms more:

| Version | The other user's median put, ms | The flood's puts in 4 s |
|---|---|---|
| Aim at 2.5 times the base, or 5 ms more; probe when a round ends | 27.4, 17.2 | 70,000, 59,000 |
| All replicas probe at the same time of day, and let each other drain | 12.3; starting from 64 units, 12.8, 13.1, 12.7 | 71,000 to 86,000 |
| Aim at twice the base, or 2 ms more (045b52b1) | 6.7, 10.9 | 72,000, 59,000 |

### A load is no flood

That version took any user with 64 writes under way, twice in half a second, for a flood. A Kubernetes fleet of 70,000 machines on six cores, with `--auth`,
had its compactor for a second user. Its write p99 went from 19 ms to 44, and in the swap from 21 to 287 (one run each). A slow sync set a bound, noise pushed that down, and the queue grew.

Now the queue must stand for 200 ms, and only a round that kept somebody waiting moves the bound. A compaction is no company. And a user whose backlog grows under the bound is let go,
since a flood that sends as it is answered has a constant one. In the model of `gate_test.go`, with commits of 80 ms, such a load keeps its median, and its longest write takes 190 to 224 ms.
A first try learnt its threshold from the burst that it had just released, and so held the load longer each time, up to 772 ms.
With the compactor still counted as company, that fleet's write p99 was then 34 and 23 ms, and 26 and 40 in the swap, beside 39 and 28 with no guard. It was not run again after the three changes below.

Letting go had a price. A flood whose client is short of processors piles up too, and one replica that lets go spoils the others' probes. That is inferred from these runs, not traced:

| Version | The other user's median put, ms |
|---|---|
| Let go of any backlog that grows | 8.5, 33.8, 22.9 |
| Not if the probe finds writes three times quicker | 9.8, 30.1, 12.2, and one run spoiled by a busy disk |
| And a few quick writes do not end a standing queue | 11.6, 9.6, 51.2, 10.0 |
| And not if writes were three times quicker before the queue | 11.1, 10.2, 13.7 |

So the aim is met only narrowly, and missed in one run of three. With commits of 80 ms, a probe must also wait longer for the others to drain: the model's worst median of 20 runs went from 322 ms to 197.

### Probes that missed each other

A trace of the three bounds showed why. A probe drained for twice its replica's own base, and then timed one write. A replica with a base of 4 ms was flooded again before one with 18 ms began to measure.
So that one kept its high base, raised its bound to 1,684, and with nobody waiting never probed again. The others fell to 8 in vain.

Now a probe goes by its quickest write, drains for at least as long as writes have been taking, and the first one at an agreed time is never skipped. These three were not measured apart.

| | The other user's median put, ms | The flood's puts in 4 s |
|---|---|---|
| Before | 27.2, 23.3, 10.2 | 50,000 to 70,000 |
| After | 9.3, 10.1, 10.8, 8.4, 10.2, 10.2, 10.3, 8.4, 8.3 | 33,000 to 43,000 |

All nine meet the aim of about 12.5 ms, and the flood pays with about 40% of its puts. Capping the base at the time from before the flood was not built: a disk that turned slow would then hold an honest load to 8 writes.
A Kubernetes fleet of 50,000 machines with `--auth --users 2` had no write delayed in three runs of either build. A request took 356, 363 and 357 µs before, and 372, 358 and 357 after, with the gate for lists.

What is left: a flood that makes writes take under 10 ms is not held back. A user who only reads at another replica is not seen.

### Floods of reads

One user kept 3,000 reads in flight over 20,000 keys, at three voters. Another's put took about 2.5 ms alone, and its list of 2,000 keys 4 ms. Medians in ms, one figure a run:

| The flood | Voters' cores | No gate: put; list | Bound by late timers | And by the queue of deferrable work |
|---|---|---|---|---|
| Single keys | Two for all | 2.8 | | |
| Small lists | Two each | 2.7 | Not gated: 3.3 | |
| Lists that filter out every key | Two for all | 56; 3,135, and 37 failures | 24; 35 | |
| The same | Two each | 20; 1,547 | 22; 1,395, and 1 failure | 6.7; 11.1 and 6.4; 11.3 |
| Lists of up to 5 MB | Two for all | 144; 2,740, and 59 failures | 29; 157 | |
| The same | Two each | 20; 26 | 25; 33, and 6 failures | 3.6; 5.8 and 4.0; 6.3 |

So only large lists are gated, and the path of other reads has no new instruction. Where the three voters share two cores, small lists do slow a put, to 17 to 35 ms.

A fixed number of turns was not built: slow clients and distant helpers would hold them while processors idle. So the bound halves while the replica is short, and otherwise grows by an eighth every 5 ms.
The first guess at "short" was a timer that fires late. On cores of its own a replica's timers are punctual, since scans give way twice a millisecond. The other user's list waited behind a thousand of them for each turn.
The flood loses 30 to 45% of its lists while it has company.

## Quotas, rates and the hold

These come from b32ac4e, whose journal has the options for knowing a prefix's use. What differs:

- No flag marks a write as subject to quotas. One can exist only at cluster version 4, where every replica checks.
- The check is a task of its own, so a job makes it once, before any change. Commands that store keys past the ledger make it forget everything.
- A prefix's first measure still counts as no work, since replicas measure at different times and must agree on what is long.
- Rates are counted on each replica. A count for the cluster would need the applier for writes, and a new protocol for reads.
- [The automatic hold](../leases/lease-hold.md) counts machines in another way.

`top` checks a token's signature, which b32ac4e's did not. A call keeps the start of its request only if it has a goroutine, is denied, or is being sampled. There, every call grew by 96 bytes.

## Cost

In the profiles of the leader and one follower in that fleet's steady stretch, at 045b52b1 with authentication on, the guard has 1.1% of 1,200 samples, and the hooks for `top` and the log 0.25%.
In whole runs, which are noisy, a request took 266 and 261 µs without the guard, and 273, 269 and 275 with it and a second user, which is 3% more.
Without users and limits, the guard is three atomic loads for a write and two for a read. Quotas and rate limits in use were not profiled.

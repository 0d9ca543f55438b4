# One sync for a batch

**Status:** the single sync is [now only for batches with no write](../../bugs/unnoticed-damage/unmarked-batch-is-lost-unnoticed.md). The rest is current.

## The problem

[A fix](../../bugs/unnoticed-damage/damaged-last-batch-taken-for-torn.md) gave each batch a second sync, of `marks`, so that a lost last batch could be told from a torn one. It doubled the time
that every write waits for the disk, and the requests that the log makes of it. With the Kubernetes fleet at 250,000 machines it took 1.4% of a replica's CPU, and the shared disk was the limit.

## Options

| Option | Verdict |
|---|---|
| Sync the batch and its mark side by side | A power cut can save the mark alone, and a sound disk would be given up. It saves no request |
| Let each batch vouch for the one before | That is there already, and says nothing of the last |
| Never sync the mark | The kernel does it within about 30 s. An idle log would stay in doubt that long |
| **Write the mark at once, and sync it within 250 ms** | Chosen, where [the rule on proving a disk](../membership/proving-a-disk.md) holds |

The log's writer syncs the mark between two batches, so no goroutine is added. That is four syncs a second in place of 300 to 900.

## Why no write is lost

A batch is still synced before it is acknowledged, so a disk that keeps its word loses nothing. The mark is only for one that does not.

1. The mark is written after its batch's sync. So it is never ahead, and no sound disk is doubted.
2. If only the process dies, the mark is in the page cache, and any loss is damage as before.
3. After a power cut, damage before the last batch is still exposed by the batch after it, and so is all damage up to the durable mark. What is left is a log that has lost its end, at most 250 ms of it.
   That is byte for byte a log that was reverted to an earlier moment.
4. The counter off the volume is written after each sync and before each acknowledgement. If it has survived and is exact, it exposes that log. Otherwise the voter is unproven, whether or not it has lost anything.
5. Any set of voters that needs an unproven one shares two with every majority. So one such disk costs no write, and a peer that has heard a higher counter has it set aside.

Both syncs come first wherever step 5 fails, or might (`mayMarkLater`):

| Case | Why |
|---|---|
| A sole voter | It waits for nobody |
| A change of members that is not applied, or whose commit is not saved. Any entry from before the start counts as one | The voter may be about to be the only one |
| `--unproven-wait`, on [any voter](../../reviews/review-of-the-log.md) | The majority would go on by itself |
| Cluster version 3 | The third release counts every voter as proven |
| A new term or vote, and a swap | They are rare, so they need no argument |

**The price.** Two voters whose disks both lose synced data from the last 250 ms before a power cut are no longer exposed by their own logs. Nor is one, if an operator then runs `swapline resume`.
A disk that ignores flushes is the likely common cause, and it could always lose the mark together with the batch.

`TestWriteSurvivesTheLossOfAnUnmarkedBatch` played step 3 on three real voters. With `proof.Suffices` reduced to a plain majority, it lost the write.

## Pacing

Under load the leader proposed a batch [every 3 ms](../writes/write-waits.md). Now a batch leaves when the last is committed, or after 3 ms. A slow disk or a busy machine then makes batches larger by itself.

Five replicas on nine cores of a noisy shared VM, 4,000 connections, 66,000 requests a second, ten reads to a write. Runs of 3 s, in turn. A star marks a run in which the host took over two processors.

| Variant | Write p50, ms | Read p50, ms | CPU a request, µs |
|---|---|---|---|
| Two syncs, every 3 ms | 13.8\*, 7.4, 8.2 | 5.0\*, 2.6, 2.4 | 97, 94, 92 |
| One sync, every 3 ms | 6.5, 6.7, 5.5 | 2.8, 2.7, 2.3 | 90, 94, 94 |
| **One sync, paced by commits** | 4.1, 4.6, 5.0 | 2.2, 2.6, 2.4 | 97, 103, 96 |
| That, with four of a follower's batches in flight and not two | 4.6, 4.0, 5.6 | 2.4, 2.3, 2.8 | 97, 97, 97 |
| That, but at most 1 ms behind the last batch | 4.5, 5.0, 7.8\* | 2.5, 2.4, 4.5\* | 98, 97, 101 |

So the single sync gains about 1.5 ms on that busy disk, though an earlier single pair showed nothing (6.0 against 6.0, with the host busy). The pacing gains 1.7 ms more, and **costs 6% more CPU**, as batches double.
Timers of 2, 1 and 0 ms gave 4.6, 5.1 and 4.2 ms for 97, 100 and 103 µs, once each. The last two rows gained nothing and were not kept. With the proxied fleet at 100,000 machines, one run took 203 µs against the timer's 206 and 212.

The whole build before this work and after it, which includes a quicker applier. The first two rows have a separate load generator, ten cores for the replicas, and two steps a run. The third run after was cut short.

| Load | Write p50, ms | Write p99, ms | Read p99, ms | CPU a request, µs |
|---|---|---|---|---|
| 66,000 a second, before | 5.6, 6.3, 5.8, 6.0, 5.0, 5.1 | 54, 18, 14, 18, 11, 11 | 4.2, 5.3, 5.5, 5.8, 4.5, 5.0 | 93, 97, 93, 94, 90, 91 |
| After | 2.6, 2.5, 2.6, 2.9 | 6.7, 11, 7.5, 33 | 4.4, 3.4, 4.1, 26 | 101, 95, 98, 98 |
| 16,500 a second, before | 3.8, 2.9, 3.1 | 28, 12, 10 | 3.4, 3.8, 6.8 | 287, 254, 281 |
| After | 2.6, 2.6, 2.6 | 11, 10, 11 | 4.0, 6.5, 6.3 | 284, 304, 291 |

In the step with the long tails the generator itself ran 5.6 ms late. The goal of 1.8 ms is missed. A linearizable read takes 1.5 ms there with one round trip, and a write adds one more and a sync of 0.5 ms.
So what is left is the poller's wait and waking threads, and not the log.

## The cost of an entry, and raft's lock

Shares are from profiles of the Kubernetes fleet: before at 250,000 machines, after at 150,000 on shared cores. So they are rough.

| Change | Gain |
|---|---|
| Appends are coded by hand, as b32ac4e did, and a message's entries share two allocations | Decoding fell from 3.2% of a follower's CPU to 0.9% |
| Frames are queued under raft's lock, and written after it | 39% of the leader's time in `drive` is now outside the lock |
| The entries of the last 200 ms stay in memory, from 4 to 32 MB | Not measured. 4 MB was 40 ms at 100,000 writes a second, and a longer lag meant reading the disk |

The first try at the last averaged the load over 200 ms. A burst then stayed in memory for good, which hung a test that needs entries on disk. It is now averaged over 2 s.

Raft clones each proposal by reflection, under the lock: 1.4 µs. Proposing blank entries and filling them in would void its limits on bytes in flight, so that stays. Its 8 MB in flight allow 70 ms at 110 MB/s, and were left.

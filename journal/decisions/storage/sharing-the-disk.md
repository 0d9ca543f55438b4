# Sharing a disk among five logs, five flushers and a swap

**Status:** current. [A later entry](letting-the-file-lag.md) finds that the slow mode is not for new blocks alone, and has the flusher give way.

## The problem

The Kubernetes fleet was held at 250,000 machines in [one run of three](../../measurements/toward-250000.md). After the replica's return, writes queued at the healthy ones with half of the processors idle.
Nobody knew what the syncs waited for. So runs of eadf1a9 on a fresh machine were traced: each block request with `perf`, the kernel stacks of waiting threads, and the leader's metrics each second.

## What the syncs wait for

**The device is one queue, served in order, and has two speeds.** It takes 2.5 GB/s until about 12 GB of new blocks have been written. From then on new blocks go at 0.5 to 0.75 GB/s, until some are freed.
In one test, a file was extended at 0.74 GB/s and overwritten at 5.9 GB/s a moment later. So the limit is probably the host's memory for its cache. A swap is just when the most blocks are new: the staged file, the logs that peers hold, and files that still grow.

**A sync is three to five requests in a row.** The volume is ext4 with no journal. For a file that grows, `fdatasync` writes the data, then an extent block, then the inode, and then waits for one or two flushes of the device. Each goes to the back of the queue.

**The queue was deep.** Each flusher kept 2 to 3 MB in it, and staging 4 to 6 MB.

| 250,000 machines, eadf1a9 | Device, MB/s | Busy | The leader's syncs a second | Writes applied, of 40,000 to 55,000 |
|---|---|---|---|---|
| Before the return | 350-575 | 51-64% | 714-903 | All |
| 5 to 12 s after it | 429-530 | 88-98% | 9-54 | 32,000-42,000 |

No request took over 11 ms then, and there were no discards. The earlier figure of 300 syncs a second was a mean of both states.

## The least bytes

A replica logged 47 MB/s, and wrote about 55 MB/s to its file, of which 42 are records. So four healthy replicas need 410 MB/s, and 560 in a wave. A slow device has 520, and staging took up to a third of that.
No order of requests could hold the load: it needed fewer bytes too.

| The fleet's values, on one core | Size left | Packing, MB/s | Unpacking |
|---|---|---|---|
| **S2, in frames of 32 KB** | 0.52 | 744 | 1,648 |
| zstd's fastest level, the same | 0.35 | 152 | 491 |
| S2, each value alone | 0.70 | 517 | 1,724 |
| The same, with a dictionary of 4 KB | 0.53 | 328 | 1,187 |
| zstd, each value alone | 0.53 | 92 | 242 |

The generator's values were not changed. Real Kubernetes objects were not measured.

## What was changed

- **Large frames of the log are packed** (b8ab3e0). Batches are large just when the load is heavy or the disk slow, so size alone decides. After a frame that does not shrink, fifteen are not tried.
  Retention and holds count the bytes before packing, or a log of zeros would hold entries without end.
- **Large writes go in pieces that follow the delay** (4d17cb0), from 256 KiB to 2 MiB. On a device that serves in order, a writer's share is its share of the queue, so staging gives way by shrinking first.
  The log's own latency could not be the signal: the replica that stages writes no log, and the logs that suffer are other processes'.
- **A held log is removed slowly** (102ad63). Five seconds after each swap, its discards had taken 22 to 31% of the device's time for a second.

## Results

A fresh machine, the replicas on 24 cores, in this order. The new build is 08cb412, which has other changes too. No answer was wrong.

| Machines | Build | The device turned slow | Syncs a second then | Write p99 after the return | Catch-up | Held |
|---|---|---|---|---|---|---|
| 250,000 | New | Yes | 104-133 | 76 ms | 8.4 s | Yes |
| 250,000 | eadf1a9 | No | | 32 ms | 14.0 s | Yes |
| 250,000 | New | No | | 28 ms | 4.4 s | Yes |
| 350,000 | New | No | | 90 ms | 6.2 s | No: watch delay p99 1.08 s |
| 250,000 | New | Yes | 119-122 | 60 ms | 7.1 s | Yes |

On the first machine, eadf1a9 met the slow device in both of its runs, with a write p99 of 1.18 s and 262 ms. The slow spells of the new build lasted only 2 to 3 s, and none met a wave. A device that is always that slow has not been tried.

**Each by itself.** Packing took the log from 1.05 to 0.49 KB a write, and the device's load with one replica away from about 450 to 350 MB/s. It was 4% of the leader's CPU in a profile.
The governor alone is known only from a model (`bulk_test.go`), where it halves the queue. Two pairs of real runs were planned for it, but the host kept 12 to 16 processors waiting.
With the slow removal, discards took at most 6% of a second after the catch-up.

**Peak rates.** Three voters on nine cores, with values of 250 to 750 B, since the benchmark has none of 256 B. Writes answered a second, one run of 5 s each. The processors were full, and the rest were refused.

| Offered | New | eadf1a9 |
|---|---|---|
| 160,000 puts | 157,000 | 138,000 |
| 250,000 puts | 116,000 | 125,000 |
| 150,000 compare-and-swaps | 134,000 | 115,000 |

The two builds differ by much more than this entry's changes. In the fleet's runs above, a request cost 234 to 245 µs, against 221.

## What is left

[A later entry](a-volume-for-each-replica.md) has the log give way in a replay.

**60,000 writes a second of 1.4 KB are not mended.** The files grow to 5.5 GB, so the device is slow before the replica returns, and four replicas need 590 MB/s. Staging got 120 MB/s, there was no catch-up in 25 s, and writes failed.
With `--steady 8s` the device turned slow only at the return: one run caught up in 16.7 s and passed its gates, where eadf1a9 had not caught up in 20 s.

**From 350,000 machines** the first gate to fail is the watch delay after the return: 1.08 s, and 1.38 s at 400,000.

**At 500,000 the applier is full.** Beside 20 busy processors it takes 7 to 9 µs an entry, of which about 5 are CPU. That allows 125,000 a second, and a wave has 110,000, so the replica barely gains.
One run passed the steady gates, had a read p99 of 56 ms and a write p99 of 172 ms after the return, and had not caught up in 12 s. Another, beside running tests, fell behind at the start and never recovered.
A third of the applier's time goes on the overlay's tree of keys.

| Not built | Why |
|---|---|
| Packing records in the file | Alone they shrink by 30%, which is 15% of a replica's bytes. It needs a new format, and bytes in use would differ between replicas. It is the next step for the 60,000 writes |
| A dictionary for each extent | An outline could not be filled in without packing every record again, and a deleted secret would live on in it |
| Packing once, where a write arrives | Every replica would unpack each value for its watchers, and again as a previous value. At zstd's speed that costs more than five packers |
| Less [leeway](parallel-flush.md) | It would trade new blocks for more overwritten ones. That may suit this device, but not one whose limit is bandwidth. Not measured |
| Overlapping syncs, or a wider window | With the device 97% busy, they would only deepen its queue |

## Wrong guesses

- **That discards slowed the syncs.** They came after the slow spell, and seem to end it.
- **That the device sustains 0.6 to 1.0 GB/s.** Those were means of its two speeds.

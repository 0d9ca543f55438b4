# How long a write waits for company

**Status:** current.

At 16c61bb a write waited up to 2 ms on a follower and 5 ms on the leader, and a keep-alive 20 ms more at each, whatever the
load ([wake-ups](../load/wake-ups.md)). ZooKeeper, which never waits, had less than half our median at a quarter of the full load.

All figures are from a shared 32-core machine at load averages of 30 to 50, with the replicas on five cores and the load on two.
Variants took turns. The tails mostly show the neighbours.

## The floor

A follower's write crosses six sockets in turn: client, follower, leader, other followers, and back. One sync lies between, which took
0.26-0.34 ms here for 1 KB. At 50-100 µs for a crossing and its wake-ups, which is an estimate, the floor is 0.6-0.9 ms.

The floor in CPU is set by batches, not by writes. Each batch of the leader's costs five syncs, twelve raft messages and five
wake-ups of an applier.

## The rule

- A batch leaves when none is in flight, or 1 ms after the last. Short of the leader two may be in flight, or a write would wait
  for a whole trip there and again at the leader. Keep-alives follow the same rule.
- So the log makes over about 1,000 syncs a second only while whole commits take under 1 ms. A disk that runs out of requests
  lengthens them, which should leave the rest to the file. That is an argument: no throttled disk was measured.
- Clients that ask now and then also wait for a multiple of `cores.Linger`, the poller's own signal. It is zero at a light load.

## A light load

Five replicas, ten reads to one write, 1 KB values, no timer in play. "Before" is `037d817`, which had the old waits.

| Requests a second | | Write p50, ms | Write p99, ms | Read p50, ms | CPU a request, µs |
|---|---|---|---|---|---|
| 8,250, on disk | Before | 5.1, 6.0, 5.4 | 11, 16, 11 | 1.4, 1.7, 1.4 | 314, 363, 332 |
| | After | 3.1, 3.5, 2.6 | 18, 12, 8.4 | 1.8, 2.1, 1.6 | 387, 380, 411 |
| 16,500, in memory, while heap profiles were taken | 16c61bb | 5.3 | 15 | 1.8 | 168 |
| | After | 1.8 | 9.3 | 1.7 | 238 |
| 16,500, on disk, while profiled | After | 4.1, 4.5, 4.0 | 20, 30, 14 | 2.6, 2.7, 2.4 | 227, 234, 240 |

The goal was 1.5 ms and 7 ms at 16,500. It was missed here, where the replicas kept four of their five cores busy and queued for them.
In the profile system calls are 42% and the scheduler 22%. Applying is 5%.

## A heavy load

Three replicas at half of the full rates, which is a little under each replica's share of the full load. The spacings are in ms.

| Writes: leader, follower | Keep-alives: leader, follower | Write p50, ms | Keep-alive p50, ms | CPU a request, µs |
|---|---|---|---|---|
| 5, 2 (16c61bb) | 20, 20 | 9.0, 12.5, 9.2, 8.2 | 20, 24, 21, 19 | 94, 84, 90, 89 |
| 1, 0 (`e5c0879`) | 1, 0 | 5.3, 5.8 | 5.5, 6.1 | 112, 108 |
| 2, 0 | 1, 3 | 4.6, 4.9 | 5.9, 6.1 | 96, 101 |
| **3, 0** | **1, 3** | 6.7, 6.0, 6.1, 6.4 | 7.9, 7.3, 7.6, 7.8 | 95, 97, 98, 100 |
| 4, 1 (`9edb05d`) | 2, 4 | 6.5, 6.7, 7.2, 6.9 | 8.7, 9.0, 9.7, 9.0 | 92, 99, 99, 102 |
| 4, 2 | 4, 10 | 6.5, 9.0 | 11.5, 14.3 | 92, 94 |

The first row differs in more than its waits: it has another poller and storage engine.

I had expected 1 ms to be affordable, as it was in a prototype. Against `037d817` it cost a third more CPU (132 and 134 µs
against 100 and 100, at 0.4 of the full rates). From 2 ms on, these runs cannot tell the variants' CPU apart. But five replicas on a quiet machine
took 176 µs at 1 ms, where 16c61bb took about 128 on a like one, and idle cores make each wake-up dearer. So the leader keeps 3 ms, and a write waits half of that
on average. The goal of 4 ms at no more CPU is missed: 2 ms comes nearest in latency, and no row matches 16c61bb's CPU in most runs.

## The overlay

Smaller batches exposed what each costs the applier. It forked the overlay's B-trees, and so copied a path in each: 7 KB, on every replica.

| Option | |
|---|---|
| Smaller nodes | Not built: by arithmetic the longer path cancels the gain |
| Records in a slice, since they come in order | Not built: it leaves the index's half |
| **Skip lists whose keys hold versions, with a hash table for lookups** | Chosen (`01a2862`). A view is a number, and a batch copies nothing |

`BenchmarkBatch`, for each write, with keys chosen evenly, in two runs:

| Writes in a batch | B-trees | Skip lists |
|---|---|---|
| 1 | 20.2, 14.9 µs; 9.6 KB in 36 allocations | 8.5, 7.9 µs; 2.5 KB in 10 |
| 6 | 10.8, 10.5 µs; 4.9 KB in 15 | 9.1, 6.6 µs; 2.2 KB in 8 |
| 200 | 8.9, 7.4 µs; 2.8 KB in 7 | 6.7, 6.0 µs; 2.1 KB in 7 |

Bulk writing with flushes and compaction is unchanged (23.0 and 22.3 µs of CPU a write, against 23.0 and 23.8). Deleting 100,000 keys in one command became slower:
3.1 and 3.5 µs a key against 3.0 and 2.7, and 5.7 and 4.2 against 4.7 and 4.0 for a lease's. A key's replaced versions now stay until the flush, and count towards it.

## What is left

At 16,500 requests a second a write still allocates about 50 KB over five replicas, against 48 KB at 16c61bb, which had a fraction of the batches. About
5 KB of that refilled pools which the profile's own collections had emptied. The goal was 12 KB, but each replica keeps the value in its log's tail and in
a record, which alone is about 11 KB. Raft's messages for each batch are about 8 KB, and frames under 2 KB are not pooled. Allocating is under 4% of the
CPU, so none of these was pursued. A heavy load, where batches are shared, was not profiled.

## What did not help

- **Running a forwarded batch on the goroutine that received it** would save two wake-ups. I dropped it unmeasured: a forwarded keep-alive that started a batch
  would wait for the ordinary writes in it, which can wait 3 s for the window.
- **Filling log segments 4 KB at a time.** The kernel charges a process for the whole folio that a sync touches, so `write_bytes` shows 36 KB for a 1 KB
  batch. With 4 KB fills it shows 7 KB. But a sync took as long (269-283 µs against 258-341), and batches of 16 took a fifth more CPU. In one run the whole device wrote
  a third of what the process was charged, so take the log's bytes from the device.
- **Reusing log segments** was not built. It needs a new format, and the zeros are now a smaller share, since each sync also rewrites a partly filled page.

## Review of the write path

A model that had not written `serve/write` and `route.Courier` traced, by reading, every error that makes them send a write again. It found no fault. Each means
that no handler ran, that raft did not take the entry, or that another entry was committed in its way. A lost connection, a cut or garbled reply, a time limit,
an overwritten entry and an installed file all end as unknown. The first release returns its refusals in the same cases. Keep-alives are repeated on purpose.

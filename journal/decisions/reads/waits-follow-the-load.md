# Reads: waits that follow the load, and answers on the poller

**Status:** current.

## The problem

[Wake-ups](../load/wake-ups.md) were the CPU cost, so the poller gathered requests for 2 ms whenever there was steady traffic. At 15,000 reads a second on five
replicas a serializable read took 1.8-2.0 ms, where ZooKeeper's local read took 0.62-0.72. Every read was also passed to another goroutine, since a lookup
might wait for the disk.

The figures below are from seven cores of a busy shared VM: three replicas on five of them, and the load on two. Runs were alternated. Latencies
include the load generator's own lag, about 0.2 ms at the light load and 0.6 ms at the full one.

## The signal

| Option | Verdict |
|---|---|
| The CPU that the replica uses | Not built. Waiting lowers it, and the goals for the light and the full load are both about one core a replica |
| The share of its cores that are busy | Not built. Five replicas on 20 shared cores each see 7% at the full load |
| The rate of requests, for each of up to four cores | Chosen (`6edc2f7`). It does not depend on what is done about it. Reads and writes share it |

## Answering on the poller

A view has a reader that uses only the overlay, the cache and `preadv2(RWF_NOWAIT)`, and fails otherwise. The poller tries it for serializable reads. It does
so for 64 calls in each share of a pass, so that a crowd still spreads over the cores. A round tries it first too, so a read that finds the disk slow
holds up no other, and has its deadline.

A linearizable read is still answered by its round's goroutine. That is one hand-off for a batch. Answering on the goroutine that hears the peer
would have held raft's messages behind the answers.

## Measured

| Load on each replica | Server | Serializable p50 | Linearizable p50 | CPU a request |
|---|---|---|---|---|
| 3,000 reads a second, half serializable | `16c61bb` | 1.98, 1.86 ms | 2.43, 2.24 ms | 167, 173 µs |
| | Just before `6edc2f7` | 1.82 ms | 2.18 ms | 180 µs |
| | `6edc2f7` | 0.59 ms | 1.34 ms | 191 µs |
| | `35275a3`, where writes wait less too | 0.69, 0.69 ms | 1.63, 1.63 ms | 225, 231 µs |
| 12,000 reads a second, and 600 writes in all | `16c61bb` | 2.69, 2.50 ms | 3.46, 3.33 ms | 74, 80 µs |
| | Just before `6edc2f7` | 2.62 ms | 3.52 ms | 82 µs |
| | `6edc2f7` | 1.98 ms | 3.01 ms | 82 µs |
| | `35275a3` | 2.11, 1.73 ms | 3.33, 2.75 ms | 94, 92 µs |

**The goal of 0.6 times the CPU is missed, and the cost rose.** With 2,400 writes and 1,600 keep-alives a second it went from 84-89 µs to 103-105. Three fifths of
that rise, by the profile, is on the write path, whose batches were 1 ms apart and not 5. Once they were 4 ms apart (`9edb05d`), one run took 89 µs, with a median read of 2.4 ms against 3.6-3.8.

## Where a read's CPU goes

A profile at 12,000 reads a second for each replica is flat, and mostly waits for memory.

| Part | Share |
|---|---|
| Sending replies, which on loopback includes their delivery | 20% |
| Go's scheduler and its monitor | 13% |
| Looking keys up | 11% |
| Headers and opening the stream | 8% |
| Peers' messages | 7% |
| Building the reply | 5% |
| Receiving | 3% |

A prototype that did nothing but refuse took 22-24 µs, so these loads are three to four times the floor. No part that is ours is over an eighth.

| Attempt | Gain |
|---|---|
| The poller waits 2 ms again | 103-105 to 100-102 µs, for up to 1 ms more at the median. Not kept |
| Raw system calls for `TCP_QUICKACK` and for reads from tmpfs | The scheduler's monitor fell from 5.6% to about 2.5%. The two profiles were on different file systems |
| Our own HPACK table, with strings shared between connections (`3166b70`) | 4.7-5.0 to 4.0 µs in `BenchmarkQuietConnections`, and so 1 to 3% of a request. I had expected twice that |
| A round with every pass of the poller (`1c4bbb7`) | Inside the noise, for the median and for CPU |
| Rounds 1.75 ms apart under load (`325cb9f`) | On five replicas at 6,700 reads a second each, 105-109 to 92-98 µs, and a median of 4.2-4.9 ms for 2.6-2.9. `16c61bb` had 103 µs and 3.8 ms. Not kept |

At the full load, with 40,000 connections, five replicas took 140 µs a request against 123 on 16c61bb (one run each on a shared machine, 7 s of samples).
The samples rose from 29,083 to 33,414. Go's scheduler had 1,340 of the rise, writes to and reads from peers about 1,200, and applying 600. Looking keys up fell by 150.
So the rise is the price of more, smaller batches, and no one function holds it.

Not tried: a cache of hot records, which could save about half of the 5% that reads them from the file, and reusing streams (4% is allocation).

# A large swap, a large file and a long run

**Status:** current.

## The problem

A file of 14 GB with 20 million keys took 93 s to swap under the Kubernetes fleet's writes, and memory rose from 0.94 to 1.4 GB. Nobody had run a file of 32 GB, a real limit on the cache, or over a minute of load.

All figures here are single runs.

## Where the time went

`swapline bench --scene kubernetes --replicas 3 --data 12GB --small-groups 9000`, with each replica's metrics sampled every 2 s. Each run had a 32-core virtual machine to itself, which had not yet used the memory that the new file needed.

| | eadf1a9 | With the changes below | The roofline |
|---|---|---|---|
| Transfer of 14.3 GB | 54 s, at an even 275 MB/s | 12.1 s: 8.0 writing and 1.7 in write-back | 8 s. A loop of `pwrite` and write-back alone does 1.9 GB/s |
| Replay | About 35 s, at 54,000 to 190,000 entries a second | About 5 s, at 142,000 to 177,000 | 3 s: 14 s of writes, gaining 200,000 a second |
| Caught up | About 90 s, by the samples. The run was cut off before its report | 17.8 s | 11 s |
| The returning replica's memory, before its pause and at most afterwards | 0.92; 1.24 GB | 1.07; 1.15 GB | |

The second run passed every gate from the return on. It failed two before the fault, with a read p99 of 78 ms and a write p99 of 623 ms, and its host kept 3.8 processors waiting. So 250,000 machines are not yet shown to be held on this file.

Outlines, checksums and cold lookups were not the limit. The one goroutine that writes the new file was, inside `pwrite`: a virtual machine gets each page from its host at first use.
Separate machines showed the same, with 1.4 to 2.5 s of writing for each GB. The replay was long mostly because the transfer had been.

## The new file takes the old one's memory

| Option | Verdict |
|---|---|
| Write on several goroutines | Not built. ext4 locks the file for a buffered write |
| Have four threads fault the pages in ahead, by reading the sparse file | In a trial outside the server, on used memory: 1.9-2.0 s for 2 GiB, against 1.1. Dropped |
| Direct writes | 1.3 s in that trial. Dropped, since the replica would swap onto a cold file |
| Always drop the old file's pages once they are copied | 311a602 did that, and [lost](sending-the-difference.md#wrong-guesses) where memory was quick |
| **Drop them only if pages are slow to come, or both files cannot fit** | Chosen (e315d56) |

Pages count as slow once most of 16 steps of 2 MiB take over 2 ms to write. The old leaves go first, since the new index comes first, and then the records that outlines have passed. Only as much goes as is about to be written.
The cost is that reads of the old file then go to the disk, and so does a second transfer if the first fails.

With the usual data and quick memory it stayed off, in one run each of the proxied and direct fleets at 250,000 machines. Their swaps took the returning replica from 484 to 469 MB, and from 537 to 584.

## The replay

The applier waits for each flush then, and with a large index a flush of 20 MiB writes more in pages than in changes. Such flushes now grow at the usual pace, a new generation no longer halves its first, and the sweep gets 50 ms of each in place of 250 (3366fd4).
These were not timed apart, and the table shows no higher peak rate, only no dips. The flusher is still 86 to 99% busy in a replay, nearly all of it on the trees' one goroutine. That is the next limit.

The search for compacted digests ran for each 128 entries, and passed every page that had been deleted since the last flush. It took 6.9 of the applier's 50 s in a profile of `BenchmarkSustained`. It now runs a sixteenth as often (dfd9996).

## All buffers were emptied at once

Groups that were written together, and get even writes, reached their limit in the same commit. With 7 million keys, flushes of 0.06 s were followed by nearly a second of flushing on every replica at once, and memory went from 0.69 to 1.08 GB.
That may have been part of the rise that was blamed on the swap. The rest is that a steady stretch of 10 s ends before the cache has filled.

Each group now draws its limit, between a quarter and seven quarters of the best (825fc76). In the new test, the largest commit wrote the whole tree before, and under a third now. By calculation it costs about 4% more bytes.

## One replica with 54 million keys

The file grew from 30.7 to 36.7 GB. The replica had six cores, and the keys were drawn evenly, with values of 250 to 750 B. Every read was checked.

| | Result | Anonymous memory |
|---|---|---|
| Start, with the file in memory | Healthy in 0.64 s. All of it checked in 7.2 s | |
| Reads, 512 in flight | 207,000/s; p99 5.4 ms | 0.84 GB |
| Puts, 1,024 in flight | 169,000/s; p99 12 ms | 1.1 GB, and 1.25 at most |
| Backup | 32.1 GB in 43.5 s | 0.33 GB at its end |
| Puts with 1 GB of the file in memory, for 45 s | 103,000/s, and 87,000 in the worst 5 s; p99 23 ms, longest 346 ms | 1.2 GB |
| Reads, the same, 256 in flight | 34,000/s; p99 22 ms | |

The limit was not a cgroup's. Another process counted the file's cached pages every 50 ms, and evicted parts in turn down to 1 GB, as `BenchmarkColdFile` now does. The log's pages were not counted, and the host may have cached the disk.
During those puts the device did 52,000 reads a second, or 390 MB/s, and was 82% busy. A put thus costs half a read, so a volume of 16,000 IOPS would allow about 30,000.

A start from a cold disk and an audit were not timed at this size.

## Drift

`swapline bench` now reports a long run in 15 parts. These had the server's default log, no compactions but the quota's, and an audit every 40 or 50 s.

| Run | File | Log | Memory | Write p99 of the parts |
|---|---|---|---|---|
| The Kubernetes fleet's writes at one replica for 130 s, under a quota of 3 GB | 3,152 MB from 85 s on, with 2.1 GB in use | 554-571 MB | 291-393 MB, higher towards the end | 8-84 ms, with no trend |
| 0.3 of the proxied fleet at three for 125 s, under 1 GB | 917 to 954 MB over the last 40 s | 542 MB | 289-303 MB | 9-63 ms, with no trend |
| `BenchmarkSustained`, 32 million writes, which is 12 minutes of that fleet | 1,171 MiB after each quarter | | | |

No drift was found, but these are too short to rule one out, above all in the first row's memory. Under a heavy load the file can be a little larger than the quota, which counts only what is in use. The long run is:

```sh
swapline bench --scene kubernetes --quota 5GB --compact-every 0 --retain 0 --steady 30m
```

## Two voters that return together

On separate machines, both voters of a zone took the same donor, since each drew one of two at random. Unfit voters now take turns in the order of their IDs (f486216).
Their transfers also resumed with no fault. By the timing, that was the trial of whole extents against an old file that was not in memory. The log now gives the reason.

## Tests of the difference

Every test with a proxy sent whole files, even if it slowed no link. Now only those that hold a transfer on a slow link do, and those with mixed builds, so about 25 more scenarios use the difference (4c892d4).
`TestADifferenceSurvivesInterruption` also kills and moves the leader, wipes the donor, and changes to a donor that has compacted. No fault was found.

## Wrong guesses

- **That the index was written several times over at 20 million keys.** The process's count of written bytes includes its sockets.
- **That the load generator could start on any store.** Its first list of 20 million keys took over 30 s, which it took for a stall. Pages now count as progress.

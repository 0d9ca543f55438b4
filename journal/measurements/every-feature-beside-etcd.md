# Every feature beside etcd

**Status:** replaced by [a later comparison](features-beside-the-third-release.md).

The main load exercises one-key reads and puts. A store can win there and still be ten times slower at something that
an operator needs once a day. `swapline bench wide` times sixteen such things, each on a fresh cluster with checked
answers. [docs/internals/benchmarking.md](../../internal/lab/bench/README.md) defines them. The rival is etcd 3.7.4.

## Keys, history and upkeep

The two systems alternate, and the ratio is etcd's median over Swapline's. The 32-core machine was shared: no other
measurement ran, but builds and tests did, with load averages of 9 to 88. Nothing was pinned.

Size 1, five replicas, commit dd9010c, three runs each: median (range). The last column is the first survey's ratio.

| Workload | Swapline | etcd | Ratio | At first |
|---|---|---|---|---|
| compare-and-swap | 2.37 s (1.72-2.45) | 3.84 s (2.89-4.32) | 1.6 | 1.6 |
| large-values | 1.24 s (1.14-1.67) | 1.50 s (1.47-1.63) | 1.2 | 1.0 |
| paged-lists | 984 ms (932-1,110) | 2.95 s (2.78-3.49) | 3.0 | 2.2 |
| past-reads | 954 ms (718-1,170) | 1.33 s (0.89-1.57) | 1.4 | 1.0 |
| range-deletes | 296 ms (207-425) | 480 ms (449-581) | 1.6 | 1.5 |
| compaction | 581 ms (531-632) | 2.65 s (2.28-2.81) | 4.6 | 5.4 |
| defragment | 475 ms (386-502) | 1.36 s (0.97-1.39) | 2.9 | 0.6 |
| backup | 544 ms (505-636) | 886 ms (840-915) | 1.6 | 1.1 |

Size 0.1 is five replicas at a76cc3e, the median of three runs. Size 10 is one run each, with one replica to fit the disk,
but five for compare-and-swap.

| Workload | 0.1: Swapline | 0.1: etcd | 10: commit | 10: Swapline | 10: etcd |
|---|---|---|---|---|---|
| compare-and-swap | 194 ms | 350 ms | dd9010c | 17.6 s | 30.1 s |
| large-values | **220 ms** | 203 ms | ed42342 | 4.85 s | 8.48 s |
| paged-lists | 160 ms | 175 ms | dd9010c | 7.57 s | over 85 s with loading |
| past-reads | 84 ms | 162 ms | ed42342 | 555 ms | 916 ms |
| range-deletes | 88 ms | 93 ms | ed42342 | 2.38 s | 2.68 s |
| compaction | 91 ms | 315 ms | dd9010c | 5.71 s | 23.8 s |
| defragment | 105 ms | 354 ms | dd9010c | 3.33 s | 10.4 s |
| backup | 92 ms | 168 ms | ed42342 | 5.26 s | 6.52 s |

Defragmentation is online: the longest read meanwhile was 1 to 3 ms, where etcd's reads wait for all of it.

## The other workloads

These are the first survey's figures, on 20 cores of a quiet machine. Later work on them has its own entries.

| Workload | Commit | Swapline | etcd | Ratio | Since |
|---|---|---|---|---|---|
| writes | 8e99852 | 3.93 s (3.87-4.04) | 6.87 s (6.73-9.28) | 1.7 | [write-latency](../decisions/writes/write-latency.md) |
| watch-replay | afec0e1 | 762 ms (760-1,120) | 1.50 s (1.46-3.08) | 2.0 | [by-component/watch](../bugs/by-component/watch.md): it lost at size 10 |
| watch-resume | 13092e8 | 482 ms (446-525) | 556 ms (505-575) | 1.2 | |
| broadcast, p99 | 13092e8 | 74 ms (70-82) | 295 ms (279-369) | 4.0 | |
| reconnect | 8e99852 | 1.03 s (1.00-1.03) | 1.70 s (1.67-1.89) | 1.7 | |
| crowded-swap, longest read | 7c2d0f2 | 600 ms (462-642) | 4.55 s (4.01-5.00) | 7.6 | [crowds-of-readers](../decisions/reads/crowds-of-readers.md) |

Two take etcd minutes, and ran once, on 6 cores of a busy shared machine (39ac21a): lease-churn took 3.64 s against 61.5 s,
and lease-expiry was 1.62 s late against 128 s. At size 0.1, in one such run each and before the fix below, only watch-resume
lost, with 499 ms against 215. At size 10 it took 3.03 s against 7.92.

## The gaps that it found

| Gap at afec0e1, quiet machine | Cause | Change | After |
|---|---|---|---|
| watch-resume: 3.38 s against 0.72 s | A pass over history was bounded by revisions and by bytes delivered. With large transactions one pass examined everything, and each new watch waited for a whole pass. | Bound a pass by the events examined. | 0.48 s |
| paged-lists: 3.61 s against 3.12 s | Each page counted all the keys after it, so a list was quadratic. etcd's is too, over an index in memory. | The first count leaves a milestone every 512 keys, remembered by cluster, revision and range end (e840099). | 1.07 s |
| defragment: 2.05 s against 1.06 s | The copy rested half the time, to spare writes that were not there. | Rest only while writes arrive (e33db8d). | 1.33 s |

For lists we also considered remembering only where the next page starts. A client with several endpoints sends each
page to a different replica, so that would nearly always miss. Milestones serve any later page.

All the figures below are from the shared machine.

**Defragmentation, 0.6.** Of 1.85 s for 160 MB, the copy used the CPU for 0.65. Each 4 MB piece took three syncs, and went
through an overlay and a plan as a flush does.

| Change | `BenchmarkDefragment` | The workload |
|---|---|---|
| Before | 1.05 and 1.85 s | 1.33 s when quiet |
| One sync at the end, each piece written back while the next is made, entries straight from the map (0a2b57e) | 0.48 s | 858-937 ms |
| Rest for 50 ms after the last write, not for a second (ed42342) | | 386-502 ms |

The first change alone only drew level, and no profile shows why: the workload compacts just before, so the flusher still
took writes to be arriving and slept half the time. Building the pages ourselves would spare bbolt's search for each entry,
about a quarter of what is left. It was not built, since bbolt would no longer make every write.

**Past reads, 0.7 at size 10.** Each took 27 lookups, and now takes 9: see [file-layout](../decisions/storage/file-layout.md#links-between-versions).

**Backups, 1.1.** The server spent nearly a third of its time on collecting and returning memory: a message of
256 KB is too large for the buffers that it reuses.

| 150,000 keys, one replica, three runs (ms) | Hashing, then sending | Both at once |
|---|---|---|
| Messages of 256 KB | 757, 739, 764 | 740, 457, 599 |
| 60 KB | 668, 483, 473 | 594, 592, 474 |
| 31 KB | **441, 566, 467** (75fff20) | 587, 566, 582 |

We expected the second goroutine to be the gain. With small messages it gave nothing, and was dropped.

**Large values, 1.0.** Part was the benchmark, which charged Swapline 115 ms ([by-component/benchmark](../bugs/by-component/benchmark.md)). The rest
is copying and fresh memory: five replicas together allocated about 37 MB for each value of 1 MB.

| Attempt | Result |
|---|---|
| Leave a put's value in the command, and give its record room for the checksum (7ed29ff) | Two copies fewer on each replica. `BenchmarkPut` allocates 1,883 bytes, not 2,968 |
| Reuse the buffers of frames between replicas, a quarter of what was left (a0d8645) | 3.6-3.8 s of user time for the whole run, not 4.1-4.4. The time itself was within the noise |
| `GOGC=800` | 861 and 1,600 ms against 790 and 886: memory that was never touched costs more than collecting |

## What the file costs the main load

One replica took its share of the full load (12,000 reads/s, all the writes and keep-alives, a scan every 5 s, compaction
every 10 s) and was profiled for 20 s, with the change of 7ed29ff. It used 1.8 cores and allocated 150 MB/s.

| | CPU | Allocation |
|---|---|---|
| Looking keys up, for reads and applies | 9.3% | none |
| Applying, with its lookups | 4.7% | 14% |
| Flushing, with the sweep | 6.7% | over 20% |
| The sweep's search for garbage | 0.6% | under 1% |
| Gathering the scans of 10,000 keys | 0.4% | 1.5%, and as much to encode them |

We expected the scans and the sweep to matter, and left both alone. The cheap cut was the two copies of each value above,
which would have been another 11% of allocation.

## What is still no faster

- **Twenty large values on a cluster just started** tie with etcd: 220 against 203 ms above, and 217 against 217 in five
  more runs. The first ten puts take 130 ms of that, and later ones 30. Fixing `GOMAXPROCS` changed nothing (221 ms). The
  cause of the slow start is not known, and etcd's slowest requests are about as slow.
- **Range deletes** lead by only a tenth at sizes 0.1 and 10. Two thirds of applying one is inserting into the overlay.
  Starting each insert from the last one's path gave 149-217 ms for 100,000 keys against 173-192, and was dropped.

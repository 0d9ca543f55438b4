# Figures after the pipeline's rework

The method and the medians are in [the manual](../docs/performance.md). This has each table's commit, the runs that it leaves out, and the tables that it replaced.

| Table | Commit |
|---|---|
| Each feature | `1bc5ff4` |
| Beside ZooKeeper | `ba3f0e2` |
| 7.2 GB | `d9560ac` |
| 1 GB, and `crowd` | `5fefed1` |
| The other scenes | `ecaaeaf` |

## The ceiling on memory in a swap costs reads

`ecaaeaf` with and without the collector's ceiling, in turn.

| | With | Without |
|---|---|---|
| `watchers`: longest read | 88, 81 ms, and 262 on another machine | 40, 51 ms |
| Late-read seconds | 0.009, 0.007, and 0.11 | 0, 0.0002 |
| The victim's growth | 0% | 20, 21% |
| 1 GB: longest read; the victim's growth | 48 ms; 0% | 41 ms; 20% |

The ceiling meets the goal for memory, and is part of why the longest read has grown. It stays for now; one that left more room has not been tried.
It does not explain the steady longest read at 8 GB, 53-95 ms against the first release's 19-37. A trace at 5 GB showed no goroutine that ran for over 14 ms.

## Why a request still costs more

At 5 GB on a disk, a profile had 133 µs a request, against 103 for 300 MB in memory with a wait of 1 ms. Peers' readers rose from 14 to 24, the scheduler from 13 to 19,
the log's writer from 2 to 5 and the applier from 8 to 10. So most of it is the shorter wait: more polls and more batches. A round with every second pass should save
about 10 µs for 0.2 ms of a linearizable read. It has not been tried.

Profile-guided optimisation gave 118 µs twice, against 125 and 142, but the host was taking a third or more of the machine, so nothing follows.

## Other runs

Data in memory, servers on 22 cores, shortly after `1bc5ff4` and before the ceiling. One run each.

| | Late-read seconds | Longest read | Catch-up | Victim's memory |
|---|---|---|---|---|
| 6 GB, whole file | 0 | 45 ms | 4.9 s | 293 → 340 MB |
| `tight`, on a disk under a real limit | 0.009 | 85 ms | 4.0 s | 271 → 337 MB |
| `forgotten` | 0.16 | 426 ms | 1.6 s | 247 → 504 MB |
| `crowd`, 4 GB | 41 | 892 ms | 49 s | 383 → 544 MB |
| `failure`, with a silent leader | 2.9 | 315 ms | 10.5 s | 240 → 287 MB |

The last two failed gates. In `failure` 8,572 writes failed, the silent leader's own clients' included, and I did not keep which gate it was.

# The tables that these replaced

They are of `373a696`.

## The full load

40,000 connections, 60,000 reads/s, 6,000 writes/s, 4,000 keep-alives/s and a scan a second, from the lean client, without TLS.

```sh
./swapline bench $on --steady 10s --seed 91031               # also 91032, 91033
./swapline bench $on --steady 10s --seed 91021 --data 6GB    # also 91022, 91023
```

Median (range) of three runs. Every run passed every gate, no linearizable read or write failed, and no watch was cancelled.
The files are freshly loaded, so the steady figures have little cleaning in them. [The storage file](../docs/performance.md#the-storage-file) has an aged one.

| | 1 GB of values | The same, first release | 6 GB of values | The same, first release |
|---|---|---|---|---|
| File | 1.3 GB | 1.6 GB | 6.7 GB | 8.4 GB (8.2-8.4) |
| **Steady** | | | | |
| Read p50 | 2.6 ms (2.6-2.8) | 3.5 ms (3.4-3.8) | 2.8 ms (2.6-2.9) | 4.0 ms (3.6-4.3) |
| Read p99 | 6.4 ms (5.9-7.3) | 7.4 ms (7.3-8.2) | 6.5 ms (5.9-9.0) | 8.4 ms (7.5-11) |
| Write p50 | 6.3 ms (6.1-6.7) | 9.0 ms (8.7-9.5) | 6.4 ms (6.1-6.8) | 9.7 ms (9.0-10) |
| Write p99 | 15 ms (12-28) | 18 ms (18-19) | 13 ms (11-24) | 17 ms (16-23) |
| Keep-alive p50 | 7.7 ms (7.4-8.1) | 19 ms (19-20) | 7.8 ms (7.5-8.2) | 20 ms (19-22) |
| Keep-alive p99 | 16 ms (13-30) | 34 ms (33-35) | 15 ms (13-25) | 34 ms (32-38) |
| CPU for a request | 136 µs (135-148) | 114 µs (108-122) | 162 µs (152-172) | 134 µs (120-138) |
| Peak anonymous memory of a replica | 295 MB (292-301) | 311 MB (309-312) | 345 MB (338-348) | 313 MB (311-314) |
| Log syncs a second, a replica | 328 (325-329) | 201 (200-201) | 329 (327-330) | 202 (201-203) |
| Disk writes a second, all five | 147 MB (144-148) | 174 MB (174-176) | 152 MB (148-160) | 161 MB (160-163) |
| The same, in requests | 4,262 (4,230-4,517) | 3,531 (3,456-3,602) | 4,458 (4,311-4,508) | 3,097 (2,945-3,210) |
| **From the replica's return on** | | | | |
| Catch-up | 2.2 s (2.1-2.2) | 2.6 s (2.5-2.6) | 12.0 s (12.0-12.2) | 27.5 s (13.2-30.9) |
| Watchers current | 0.34 s (0.25-0.36) | 0.96 s (0.86-1.0) | 0.27 s (0.27-0.29) | 33.1 s (1.3-34.0) |
| Late-read seconds | 0.0001 (0-0.0011) | 0 | 0 (0-0.0002) | 0.004 (0-0.0154) |
| Longest read | 51 ms (32-64) | 34 ms (29-37) | 34 ms (32-53) | 67 ms (46-78) |
| Read p99 | 9.2 ms (8.1-9.7) | 9.0 ms (8.7-10.0) | 10 ms (10-11) | 20 ms (12-22) |
| Write p99 | 22 ms (15-23) | 28 ms (26-29) | 21 ms (19-22) | 377 ms (39-721) |
| Peak anonymous memory of a replica | 331 MB (312-335) | 312 MB (307-312) | 419 MB (414-432) | 369 MB (369-413) |

## Scenes and faults

One run each, but `crowd` is the median of three (also seeds 91041 and 91042). Seeds 91011 to 91014 are of commit a64a310. All are at the full rates: `./swapline bench $on --steady 8s --catch-up 40s` with the flags shown.
The first release's figure follows in brackets. Every gate passed, except in `crowd`.

| Flags | Late-read seconds | Longest read in the fault | Catch-up | Watchers current | Victim's anonymous memory, steady → fault |
|---|---|---|---|---|---|
| `--scene watchers --seed 91011` | 0.01 [0] | 103 ms [39] | 2.2 s [2.9] | 0.63 s [32] | 479 → 526 MB [451 → 532] |
| `--scene push --seed 91012` | 0.58 [0.33] | 123 ms [104] | 2.2 s [2.0] | 0.35 s [1.2] | 277 → 297 MB [304 → 302] |
| `--scene crowd --data 1GB --seed 91013` | 8.1 [8.6] | **968 ms** [493] | 5.0 s [5.6] | 11 s [11] | 369 → 490 MB [574 → 1,811] |
| `--fault kill-leader --data 200MB --steady 4s --seed 91014` | 0.13 [0.18] | 200 ms [263] | | | |
| `--fault restart --steady 4s --seed 91043` | 0.13 | 202 ms | 0.37 s | | |

- **`crowd` fails the 500 ms gate in every run, on both builds.** The longest read took 893-1,013 ms in the swap [378-525] and 463-719 ms before it [533-599].
  In the swap 172-533 writes failed [1,229-1,877].
- A follower that was killed and started at once was serving after 319 ms, with a warm cache. 105 writes failed.
- With the leader killed, writes resumed in 150 ms [181] and no lease was lost. 738 writes failed [864], before replicas [learnt the fate](fate-of-a-write.md#measured) of those that they had forwarded.

## Beside ZooKeeper

A separate driver, which is not in this repository, puts one open-loop load on five replicas that share 20 cores: 500,000 values of 1 KB with Zipf keys,
4,000 clients each tied to a replica, and ten reads to one write. It checks every value, and that no strongest read is stale. Each step lasts 8 s, after 16 s of warm-up.
ZooKeeper is Debian's 3.8.0, with G1 and 3 GB heaps. Its strongest read is a `sync` and a read, which asks the leader but no majority.

At 66,000 requests a second, median (range) of three runs:

| | Swapline | ZooKeeper |
|---|---|---|
| Strongest read p50 | 1.9 ms (1.9-2.0) | 5.1 ms (4.6-5.9) |
| Strongest read p99 | 4.1 ms (4.1-4.6) | 30 ms (28-32) |
| Write p50 | 5.2 ms (5.1-5.4) | **4.3 ms** (3.9-5.0) |
| Write p99 | 11 ms (9.2-12) | 21 ms (20-23) |
| CPU for a request | 101 µs (96-106) | 214 µs (212-219) |
| Anonymous memory of a replica | 294 MB | 3.5 GB |
| **With local reads instead** | | |
| Read p50 | 1.2 ms | **0.76 ms** (0.71-0.85) |
| Read p99 | 2.8 ms (2.5-3.0) | 4.2 ms (3.4-4.2) |
| Write p50 | 5.7 ms (5.7-5.9) | **3.2 ms** (3.0-3.3) |
| Write p99 | 10 ms (10-12) | 10 ms (7.4-10) |

ZooKeeper's median write and local read are quicker. At a quarter of that rate, in one run each of a slightly earlier build, Swapline's and ZooKeeper's medians were
1.6 and 2.3 ms for the strongest read, 0.47 and 0.61 ms for a local one, and 2.6 and 2.4 ms for a write. A request took 344 and 485 µs of CPU,
and a write 23 and 3.7 KB of a replica's disk writes, by the kernel's count.

## Each feature by itself

`./swapline bench wide $on --against "OTHER serve"`, one run each. Rows from `range-deletes` down are of a slightly earlier build.

| Workload | Swapline | First release |
|---|---|---|
| writes | 3.26 s | 3.38 s |
| compare-and-swap | 2.10 s | 1.91 s |
| large-values | 1.11 s | 1.10 s |
| paged-lists | 942 ms | 1.10 s |
| past-reads | 700 ms | 632 ms |
| range-deletes | 335 ms | 263 ms |
| watch-replay | 445 ms | 461 ms |
| watch-resume | 360 ms | 322 ms |
| lease-churn | 986 ms | 975 ms |
| lease-expiry | 1.38 s | 1.18 s |
| compaction | 283 ms | 560 ms |
| defragment | 160 ms | 361 ms |
| backup | 492 ms | 546 ms |
| broadcast, p99 | 109 ms | 111 ms |
| reconnect | 1.18 s | 1.13 s |
| crowded-swap, longest read | 433 ms | 263 ms |

The first release was [quicker than etcd](first-release-figures.md#each-feature-by-itself) in each, by 1.2 times or more.

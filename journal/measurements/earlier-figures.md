# The manual's figures before the fourth release

**Status:** replaced by [the fourth release's](fourth-release-figures.md).

This is the performance page as it stood until then. Its "today" means the builds that it names.

## Hardware and commands

The full load, `forgotten` and `crowd` were measured on builds of the third release. The three fleets name their builds. **All other figures are of builds of the second release.**
The machine is a virtual one that ran nothing else, on a host with other tenants:
32 AMD EPYC cores, 125 GB of memory, Linux 6.18, Go 1.26.8. Five replicas share 24 cores and one ext4 disk, and the load has the other 8 cores.
First use of memory is slow there, so `dd` wrote 48 to 60 GB to `/dev/shm` beforehand. Without that, a large catch-up has taken three times as long.

```sh
CGO_ENABLED=0 go build -o swapline ./cmd/swapline
(cd tools && go build -o ../etcd go.etcd.io/etcd/server/v3)
on="--dir . --server-cpus 0-23 --load-cpus 24-31"
```

Builds took turns. To put another under the same load generator, add `--server "OTHER serve"` or `--server ./etcd`.
No run had a wrong answer. The journal has the runs [of the fleets](toward-250000.md), [of the third release](cost-of-the-fixes.md) and [of the second](beside-the-first-release.md).

## The full load

40,000 connections, 60,000 reads/s, 6,000 writes/s, 4,000 keep-alives/s and a scan a second, from the lean client, without TLS.

```sh
./swapline bench $on --steady 10s --seed 91031               # also 91032, 91033
./swapline bench $on --steady 10s --seed 91021 --data 6GB    # also 91022, 91023
```

Median (range) of three runs. Each build ran under its own generator. Every run passed every gate, no linearizable read or write failed, and no watch was cancelled.
The files are freshly loaded, so the steady figures have little cleaning in them. [The storage file](#the-storage-file) has an aged one.

| | 1 GB of values | The same, second release | 6 GB of values | The same, second release |
|---|---|---|---|---|
| File | 1.3 GB | 1.3 GB | 6.7 GB | 6.7 GB |
| **Steady** | | | | |
| Read p50 | 2.7 ms (2.4-2.7) | 2.6 ms (2.4-2.6) | 2.6 ms (2.6-2.8) | 2.6 ms (2.6-2.7) |
| Read p99 | 6.5 ms (5.5-6.9) | 6.1 ms (6.1-6.3) | 7.4 ms (7.2-7.6) | 6.0 ms (5.9-6.7) |
| Write p50 | 6.9 ms (6.3-7.0) | 6.1 ms (5.9-6.3) | 6.8 ms (6.7-7.0) | 6.1 ms (6.0-6.4) |
| Write p99 | 15 ms (12-23) | 12 ms (12-13) | 15 ms (15-22) | 12 ms (11-14) |
| Keep-alive p50 | 8.5 ms (7.7-8.5) | 7.6 ms (7.3-7.7) | 8.2 ms (8.1-8.7) | 7.6 ms (7.4-7.7) |
| Keep-alive p99 | 16 ms (13-24) | 13 ms (13-14) | 17 ms (17-23) | 14 ms (13-15) |
| CPU for a request | 139 µs (122-143) | 134 µs (128-136) | 158 µs (153-160) | 152 µs (149-158) |
| Peak anonymous memory of a replica | 290 MB (289-292) | 292 MB (291-295) | 364 MB (356-374) | 350 MB (348-350) |
| Disk writes a second, a replica | 38 MB (38-39) | 37 MB (37-38) | 41 MB (39-41) | 39 MB (38-39) |
| **From the replica's return on** | | | | |
| Catch-up | 2.1 s (2.0-2.1) | 2.1 s (2.0-2.2) | 10.5 s (10.3-10.7) | 10.4 s (10.0-11.4) |
| Watchers current | 255 ms (244-309) | 335 ms (308-373) | 281 ms (252-350) | 279 ms (252-374) |
| Late-read seconds | 0 (0-0.0011) | 0 (0-0.0025) | 0 | 0 (0-0.0085) |
| Longest read | 32 ms (28-63) | 30 ms (26-81) | 31 ms (29-44) | 49 ms (43-75) |
| Read p99 | 7.8 ms (7.6-8.5) | 8.1 ms (7.4-8.2) | 7.9 ms (7.8-10.0) | 7.6 ms (7.4-9.0) |
| Write p99 | 16 ms (15-22) | 15 ms (14-21) | 17 ms (16-22) | 16 ms (14-18) |
| Peak anonymous memory of a replica | 330 MB (325-350) | 313 MB (311-326) | 418 MB (402-428) | 407 MB (402-433) |

## The three fleets

Whether 250,000 machines are [held through a swap](../../internal/lab/bench/README.md#held), without TLS. Three runs of 8898affd took turns with the third release, which failed the steady gates in all nine of its own.
The machine was virtual, and each run that failed had its host keep processors waiting. The load had processors 0-7 here, and the replicas 8-31.
The direct fleet's clients reconnect only as fast as the load generator has time for.

```sh
./swapline bench --dir . --server-cpus 8-31 --load-cpus 0-7 --catch-up 30s --seed 80 --scene kubernetes    # also 81 and 82, proxied and direct
```

| Each of three runs | Kubernetes | Proxied | Direct |
|---|---|---|---|
| Held | No, no, **yes** | No, **yes**, **yes** | **Yes**, no, **yes** |
| Processors kept waiting, if over 0.5 | 11.1, 1.0, - | 12.3, -, - | 0.5, 1.1, - |
| Steady read p99, ms | 82, 7.9, 6.3 | 184, 8.2, 7.4 | 12, 13, 9.7 |
| The same, third release | 2,000, 111, 109 | 8,260, 1,470, 160 | 6,950, 156, 96 |
| Steady write p99, ms | 352, 20, 13 | 475, 14, 12 | 18, 16, 13 |
| The same, third release | 3,670, 1,410, 1,310 | 500, 483, 238 | 999, 135, 125 |
| Read p99 from the return on, ms | 135, 38, 16 | 188, 25, 20 | 34, 100, 27 |
| Write p99 from the return on, ms | 2,420, 500, 47 | 606, 28, 23 | 39, 96, 29 |
| Catch-up, s | Not in 30, 12.8, 4.3 | 20, 2.5, 2.5 | 1.6, 2.5, 1.7 |
| Cores busy from the return on | 14.0, 14.8, 15.2 | 12.5, 16.6, 16.8 | 17.3, 16.6, 17.6 |
| A replica's anonymous memory, MB | 846, 585, 499 | 616, 501, 496 | 658, 645, 624 |

At 400,000 machines, in one run each, all three pass the steady gates and none is held. From the return on, read p99 is 53, 104 and 135 ms.

etcd 3.7.4 holds neither the Kubernetes nor the direct fleet at 10,000 machines, the only size tried. It passes the steady gates, but 17% and 27% of reads are late after the return, by up to their 5 s deadline.
Its proxied run was stopped after 95 s, with no verdict.

## Scenes and faults

One run each. All are at the full rates: `./swapline bench $on --steady 8s --catch-up 40s` with the flags shown.
The first release's figure follows in brackets. Every gate passed.

| Flags | Late-read seconds | Longest read in the fault | Catch-up | Watchers current | Victim's anonymous memory, steady → fault |
|---|---|---|---|---|---|
| `--scene watchers --seed 91011` | 0.01 [0] | 103 ms [39] | 2.2 s [2.9] | 0.63 s [32] | 479 → 526 MB [451 → 532] |
| `--scene push --seed 91012` | 0.58 [0.33] | 123 ms [104] | 2.2 s [2.0] | 0.35 s [1.2] | 277 → 297 MB [304 → 302] |
| `--fault kill-leader --data 200MB --steady 4s --seed 91014` | 0.13 [0.18] | 200 ms [263] | | | |
| `--fault restart --steady 4s --seed 91043` | 0.13 | 202 ms | 0.37 s | | |

- A follower that was killed and started at once was serving after 319 ms, with a warm cache. 105 writes failed.
- With the leader killed, writes resumed in 150 ms [181] and no lease was lost. 738 writes failed [864].

Two scenes ran three times each, in turn with the second release, whose figures are in brackets. No answer was wrong.

```sh
./swapline bench $on --steady 8s --scene forgotten
./swapline bench --dir . --server-cpus 0-15 --load-cpus 16-31 --workers 16 --steady 8s --scene crowd --data 2GB
```

| | `forgotten` | `crowd` |
|---|---|---|
| Longest read in the swap | 68-95 ms [311-438] | 444-518 ms [447-550] |
| Reads refused and retried | 0 [1,041-1,811] | 5,772-17,906 [0-1,280], of about 8 million |
| Victim's anonymous memory, steady → swap | 283-288 → 337-364 MB [278-289 → 555-657] | 431-447 → 583-629 MB [428-435 → 576-624] |

**`crowd` missed the 500 ms limit in one run of three [two], and fails the gate on scans in every run:** the longest took 3.3 to 12 s [2.6-3.4], against about 2 s before the swap.
59,000 to 68,000 writes were refused [42,000-57,000]. The largest file came to 3.3 to 3.6 GB [2.5], since the scene's defragmentation runs again on the new file while scans hold it.
With only eight cores the load generator cannot keep up with that crowd, and [its own delay](../bugs/shared-queues/crowd-waits-over-500ms.md) takes reads past 500 ms.

## Beside etcd

A quarter of the rates, still 40,000 connections, stock clientv3 and 1 GB of values. One run each.

```sh
./swapline bench $on --scale 0.25 --client clientv3 --steady 8s --catch-up 40s --seed 91015
```

| | Swapline | etcd 3.7.4 |
|---|---|---|
| Every gate passed | Yes | No |
| Late-read seconds | 0.024 | 3.3 |
| Longest read in the swap | 95 ms | 5.9 s |
| Linearizable reads that failed | 0 | 6,507 |
| Watches cancelled by compaction | 0 | 7,645 |
| Catch-up | 1.7 s | 9.2 s |
| Steady read p50 / p99 | 2.2 / 5.3 ms | 6.7 / 36 ms |
| Steady write p50 / p99 | 3.3 / 13 ms | 5.5 / 27 ms |
| Steady keep-alive p50 / p99 | 3.6 / 13 ms | 2.1 / 9.2 ms |
| Steady CPU for a request | 412 µs | 853 µs |
| Steady anonymous memory | 278 MB | 1.7 GB |

etcd's keep-alives are quicker. Swapline batches less at a lighter load, so each request costs more CPU than at the full one.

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

## The storage file

`BenchmarkAged` in `internal/state` drives the state machine and the file alone, with no log or network. It loads 4.2 million keys and 6 GB of values,
ages the file with Zipf writes and ten seconds of history, and then holds 6,000 writes a second. These figures are from a busy, shared machine, while
[the engine](../decisions/storage/extents.md) was being finished. Each is one run, or the range of a few.

| | Today's engine | First release |
|---|---|---|
| File over values, aged | 1.35 (8.1 GB) | 1.83 (11.0 GB) |
| Bytes written to the file for a write | 3,702, or 22 MB/s | 17,534 |
| Writes a second, flat out | 72,000-84,000 | 23,320 |
| CPU for a write: flat out; steady | 24-27; 64-69 µs | 64; 85 µs |
| One key: skewed; even | 7.6-10.8; 13.3-17.6 µs | 9.6; 13.9 µs |
| Scan of 10,000 keys | 32-57 ms | 47 ms |
| Count of half the keys | 0.03-0.05 ms | 415 ms |
| Growth while a send or a backup holds a state | 394 MB a minute | 2,876 MB a minute |
| Snapshot | 6.5 GB | 12.7 GB |
| Hash of everything | 4.4 s | 23 s |

At 40 GB (28 million keys, barely aged) the heap was 116 MB, a lookup took 10-17 µs, and opening took 23 ms with a warm cache.
A steady write cost over twice as much there: 8,216 bytes and 137 µs.

## The goals

| Measure | Goal | Verdict |
|---|---|---|
| Late-read seconds; longest read in a swap | 0.001; 50 ms | Met at the median, freshly loaded. One run of the six missed both |
| Read p50, p99 | 2, 5 ms | Missed |
| Write p50, p99 | 4, 10 ms | Missed |
| Write p99 with 6 GB: steady; in a swap | 20; 50 ms | Met in two runs of three; met |
| Keep-alive p50 | As a write | Missed by about 1.5 ms |
| CPU for a request | 0.6 of the first release's | Missed: about 1.2 times |
| Catch-up with 6 GB | 8 s | Missed |
| Memory that a swap adds | 10% | Missed |
| 240,000 watches current | 3 s | Met |
| Longest read: `push`; `crowd` | 100; 250 ms | Both missed |
| Writes that fail when the leader is killed | None | Missed |
| Beside ZooKeeper, at 16,500 requests a second | Half its latencies and CPU | Missed. At 66,000, met for CPU and the strongest read |
| Each feature by itself | None slower than in the first release | Missed: six are slower by about 10% or more |
| File over values; count of a range | 1.35; logarithmic | Both met |
| Storage CPU for a write; lookup; scan | A quarter; 1.5 and 3 times as quick | All missed |

## Not measured on today's engine

Several other scenes at full size, and an hour of load, have not been timed. [The first release's figures](first-release-figures.md) cover most of those.
With TLS and authentication, [no fleet has been held](whose-delay.md) at 250,000 machines. [Scaling](../../docs/scaling.md#measured) has the figures from separate machines.

# The sixth release's figures: every run

**Status:** current, for the builds that it names.

[The manual](../../docs/performance.md) has the commands and the hardware. There were two hours, and each group of runs had a fresh virtual machine to itself. `dd` first wrote 32 GB to memory. No run had a wrong answer or lost a lease.

`a > b` is the steady figure, and then the one from the replica's return on, or from the start of any other fault. Times are in ms unless they say otherwise. R5 is release 5, 00fa7121, under the newer build's load generator.

**The worst fleet holds 160,000 machines: Kubernetes with encrypted values, through a swap.** Release 5 holds that size too, so no gain is shown there. The proxied and direct fleets hold 250,000, which release 5 does not.

## The three fleets through a swap, on the final build

The final build is 970633f8. The direct fleet ran on 632e9948, which has the same server. Builds took turns, each on a file that it had aged itself. R5 ran with `--give-up`.

| Fleet | Build | Seed | Verdict | Read p50 | Read p99 | Write p50 | Write p99 | Watch p99 | Longest read | Late-read s | Catch-up, s | Memory, GB | µs | Cores |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Kubernetes, encrypted, 160,000 | New | 81401 | Held | 4.9 > 5.5 | 15 > 15 | 17 > 17 | 98 > 39 | 254 | 43 | 0 | 12.2 | 0.44 > 0.66 | 254 | 10.5 > 11.5 |
| | R5 | 81401 | Held | 4.4 > 4.6 | 11 > 20 | 10 > 12 | 30 > 34 | 754 | 91 | 0.011 | 5.6 | 0.37 > 0.48 | 327 | 13.5 > 14.4 |
| | New | 81402 | Held | 5.1 > 6.0 | 11 > 18 | 14 > 19 | 26 > 49 | 197 | 119 | 0.047 | 16.9 | 0.41 > 0.68 | 261 | 10.8 > 11.8 |
| | R5 | 81402 | Held | 4.7 > 4.9 | 20 > 16 | 15 > 13 | 94 > 35 | 999 | 82 | 0 | 5.6 | 0.39 > 0.48 | 318 | 13.1 > 14.7 |
| | New | 81403 | Held | 4.6 > 4.9 | 12 > 12 | 16 > 14 | 74 > 35 | 393 | 39 | 0 | 4.6 | 0.40 > 0.45 | 248 | 10.2 > 10.9 |
| | R5 | 81403 | Held | 4.5 > 4.6 | 11 > 23 | 11 > 12 | 61 > 221 | 819 | 110 | 0.041 | 7.0 | 0.37 > 0.48 | 315 | 13.0 > 13.2 |
| Kubernetes, real, 250,000 | New | 81421 | **Not held** | 6.5 > 7.4 | 17 > 37 | 23 > 27 | 44 > 78 | **1,280** | 72 | 0.022 | 5.8 | 0.43 > 0.46 | 209 | 13.5 > 15.6 |
| The same, 225,000 | New | 81422 | Held | 6.4 > 6.7 | 17 > 27 | 23 > 23 | 64 > 64 | 967 | 68 | 0.005 | 5.2 | 0.42 > 0.45 | 225 | 13.1 > 14.0 |
| | New | 81423 | Held | 5.5 > 5.9 | 15 > 19 | 17 > 18 | 48 > 47 | 688 | 42 | 0 | 4.1 | 0.41 > 0.47 | 210 | 12.2 > 13.4 |
| Proxied, 250,000 | New | 81411 | Held | 6.9 > 7.8 | 18 > 31 | 20 > 22 | 33 > 51 | 590 | 90 | 0.016 | 6.9 | 1.1 > 1.1 | 139 | 12.5 > 14.2 |
| | R5 | 81411 | Not held | 5.8 > 6.3 | 29 > **60** | 12 > 13 | 34 > 64 | 541 | 245 | 0.23 | 9.6 | 0.60 > 0.63 | 194 | 17.4 > 18.0 |
| | New | 81412 | Held | 7.0 > 7.9 | 18 > 32 | 19 > 21 | 32 > 47 | 573 | 112 | 0.019 | 6.4 | 1.2 > 1.0 | 142 | 12.8 > 14.4 |
| | R5 | 81412 | Not held | 5.9 > 6.3 | 25 > **56** | 13 > 14 | 34 > 68 | 655 | 284 | 0.19 | 9.2 | 0.59 > 0.67 | 192 | 17.2 > 17.9 |
| | New | 81413 | Held | 6.4 > 7.2 | 16 > 28 | 17 > 18 | 29 > 43 | 623 | 67 | 0.002 | 5.8 | 1.3 > 1.0 | 135 | 12.1 > 13.6 |
| | R5 | 81413 | Not held | 5.5 > 6.0 | 21 > **60** | 12 > 13 | 29 > 59 | 557 | 270 | 0.23 | 8.5 | 0.59 > 0.60 | 188 | 16.9 > 17.7 |
| Direct, 250,000 | New | 81301 | **Not held** | 8.7 > 14 | 26 > **94** | 16 > 29 | 49 > 131 | 360 | 261 | 1.04 | 18.2 | 2.5 > 3.0 | 89 | 12.0 > 14.8 |
| | R5 | 81301 | Gave up | 7.7 | **57** | 14 | 125 | | 143 | | | 1.1 | 126 | 17.1 |
| | New | 81302 | Held | 7.4 > 9.5 | 14 > 29 | 14 > 17 | 22 > 45 | 109 | 90 | 0.012 | 9.3 | 2.9 > 2.8 | 86 | 11.7 > 15.1 |
| | R5 | 81302 | Not held | 7.2 > 12 | 45 > **197** | 14 > 22 | 52 > **328** | 377 | 448 | 2.7 | 10.0 | 1.1 > 1.2 | 129 | 17.5 > 18.6 |
| | New | 81303 | Held | 7.6 > 9.5 | 16 > 27 | 15 > 17 | 25 > 43 | 64 | 69 | 0.005 | 10.3 | 2.6 > 2.8 | 87 | 11.9 > 14.9 |
| | R5 | 81303 | Not held | 6.8 > 11 | 34 > **319** | 13 > 17 | 70 > **606** | 705 | 499 | 3.1 | 10.2 | 1.1 > 1.3 | 126 | 17.1 > 18.5 |

- The direct fleet's miss was its machine's first run, and the host kept 2.8 cores waiting. Its broadcast was late too, as in both of R5's swaps. The generator dialled the crowd 2.8 to 5.1 s late in every swap.
- R5's second proxied run warned that the generator may have been the limit.
- **With encrypted values, two catch-ups of three took two to three times R5's,** and memory rose by half or more in them. The cause was not traced. R5 was not tried above 160,000.
- These runs took no profiles, so [where the time goes](where-the-time-goes.md) has no new division. Against its limits, the steady cores are now 3 times in the proxied fleet and 4.3 times in the direct one.

## The other faults, on the final build

| Fleet | Fault | Machines | Seed | Verdict | Writes back | Longest read | Memory, GB | The crowd dialled late by, s | Timers put off by, s |
|---|---|---|---|---|---|---|---|---|---|
| Direct | Dark zone | 250,000 | 81311 | Held | 434 | 359 | 2.0 > 3.0 | 10.0 | 3.8 |
| | | 250,000 | 81312 | **Not held** | 392 | **1,100** | 2.1 > 2.9 | 10.5 | 1.5 |
| | | 225,000 | 81313 | Held | 403 | 271 | 2.0 > 3.0 | 10.7 | 1.1 |
| | Rolling restart | 250,000 | 81321 | Held | 259 | 226 | 2.3 > 3.2 | 1.5 | |
| | | 250,000 | 81322 | Held | 263 | 166 | 2.5 > 3.2 | 1.3 | |
| | Killed leader | 250,000 | 81331 | Held | 278 | 303 | 2.5 > 2.3 | 0.7 | |
| Proxied | Dark zone | 250,000 | 81431 | Held | 415 | 371 | 1.4 > 1.8 | | |
| | Killed leader | 250,000 | 81432 | Held | 61 | 77 | 1.3 > 1.0 | | |

The miss failed only the gate on the longest read, and warned that the generator may have been the limit. None of 17 million requests failed in either rolling restart.
**The dark zone's rise from 125,000 is no gain of the servers:** [the generator changed](../decisions/failover/the-direct-fleet-in-a-failure.md), and it thins the crowd, which no gate sees. That entry also has the runs on busy hosts, which missed.
There was no time for a third rolling restart of the direct fleet, or for one of the proxied fleet.

## Kubernetes with encrypted values, above 160,000, on 13005381

| | Swap | Killed leader | Dark zone | Dark zone | Rolling restart |
|---|---|---|---|---|---|
| Machines | 180,000 | 180,000 | 180,000 | 210,000 | 180,000 |
| Seed | 81201 | 81202 | 81203 | 81205 | 81204 |
| Verdict | **Not held** | Held | Held | Held | Held |
| File, GB | 4.9 | 3.9 | 5.2 | 6.3 | 5.5 |
| Read p99 | 15 > 29 | 17 > 13 | 16 | 18 | 12 > 11 |
| Write p99 | 35 > **401** | 86 > 26 | 82 | 88 | 46 > 38 |
| Longest read | 69 > 109 | 40 > 57 | 29 > 235 | 33 > 229 | 27 > 105 |
| Writes back after | | 57 | **1,660** | **1,870** | 264 |
| Catch-up, s | 22.2 | | 12.9 | 23.0 | |
| Memory, MB | 505 > 647 | 457 > 427 | 466 > 691 | 551 > 1,100 | 435 > 504 |
| µs a request | 242 | 231 | 237 | 203 | 235 |

- The swap's late writes were 5.1%, all in two seconds. That looks like [the shared disk](../decisions/storage/letting-the-file-lag.md) again, but the device was not sampled.
- **Writes stopped for over 1.6 s in both dark zones,** which passes the scene's gate of 3 s and misses the target of 1 s. [With real values](failures-at-250000.md) it was 400 ms. The cause was not traced. The host kept 2.2 cores waiting in the second run.
- A dark zone's p99 limits end when its voters return, so that verdict says nothing of the latency during their two swaps.

## The full load at 8 GB, on 3e941192

The builds took turns. Every run passed every gate. The host kept 3.0 cores waiting in the first.

| | New | R5 | New | R5 | New | R5 |
|---|---|---|---|---|---|---|
| Seed | 81101 | 81101 | 81102 | 81102 | 81103 | 81103 |
| Read p50 | 3.9 > 4.5 | 2.0 > 2.1 | 3.2 > 3.1 | 2.0 > 2.1 | 3.1 > 3.3 | 2.0 > 2.1 |
| Read p99 | 14 > 14 | 5.0 > 5.9 | 7.6 > 7.4 | 4.6 > 5.5 | 6.5 > 7.6 | 4.6 > 6.1 |
| Write p50 | 8.5 > 11 | 4.7 > 6.7 | 5.8 > 14 | 4.6 > 7.2 | 5.5 > 8.5 | 4.9 > 6.5 |
| Write p99 | 24 > 39 | 37 > 53 | 13 > 109 | 58 > 48 | 12 > 43 | 53 > 28 |
| Longest read | 56 > 51 | 19 > 36 | 31 > 29 | 16 > 32 | 21 > 26 | 13 > 36 |
| Late-read seconds | 0.0002 | 0 | 0 | 0 | 0 | 0 |
| Catch-up, s | 6.7 | 5.2 | **13.6** | 4.2 | 6.2 | 4.5 |
| Memory, MB | 777 > 878 | 403 > 494 | 818 > 903 | 425 > 491 | 839 > 965 | 424 > 492 |
| µs a request | 133 | 167 | 138 | 165 | 138 | 168 |
| A replica's disk, MB/s | 22 | 30 | 25 | 29 | 27 | 28 |

**The target was a swap no worse than release 5's, and it is missed.** A request takes 17% less CPU, and the steady write p99 is a quarter. But catch-up, medians and memory are all worse. No cause was proven:

- The medians are probably the price of pacing, and the memory that of [a larger heap](../decisions/load/dear-heaps.md). Both were chosen to save CPU.
- By reading, the catch-up is 933c7f30's: a transfer gives way for up to 4 s, where it was 2, while clients reconnect. That cannot explain 13.6 s. Writes were slow in that run too, which points to the disk.

### `crowd`, with 2 GB of values

| Seed | Longest read | Read p99 | Catch-up, s | Memory, GB | Generator late, p99 |
|---|---|---|---|---|---|
| 81111 | 327 > 352 | 172 > 180 | 3.7 | 1.0 > 1.6 | 208 > 216 |
| 81112 | 300 > 453 | 168 > 205 | 3.6 | 1.3 > 1.2 | 182 > 242 |
| 81113 | 281 > **527** | 176 > 217 | 4.0 | 1.2 > 1.5 | 200 > 264 |

The third run failed the gate of 500 ms. The generator kept 7.9 of its 8 cores busy, so [part of each wait is its own](whose-delay.md).

### A quarter of the rates, with 1 GB

One run each, with seed 81211. f0c38e8 is the first version, and ran on another machine.

| | 3e941192 | f0c38e8 | etcd 3.7.4 |
|---|---|---|---|
| Gates failed | None | None | Reads and scans |
| Read p50 | 1.6 > 1.6 | 2.4 > 2.6 | 4.7 > 6.7 |
| Read p99 | 3.5 > 3.8 | 12 > 15 | 31 > 5,010 |
| Write p50 | 3.0 > 3.1 | 3.3 > 3.7 | 3.9 > 5.5 |
| Write p99 | 7.3 > 7.8 | 15 > 34 | 24 > 4,980 |
| Longest read | 24 > 27 | 28 > 101 | 62 > 5,010 |
| Late-read seconds | 0 | 0.0044 | 2.19 |
| Watches cancelled | 0 | 0 | 7,497 |
| Catch-up, s | 0.59 | 2.5 | 8.6 |
| Memory, MB | 367 > 401 | 735 > 935 | 1,700 > 2,200 |
| µs a request | 389 | 754 | 814 |

The manual's plot of this was of release 4, and no page showed it, so it was deleted. `bench plot` makes one.

## Each feature beside release 5, on 3e941192

One run of `bench wide`, while the host kept 3.4 cores waiting on average. A ratio is release 5's time over the new one, so above 1 is a gain.

| Workload | New | R5 | Ratio |
|---|---|---|---|
| writes | 3,230 | 2,850 | 0.9 |
| compare-and-swap | 1,820 | 1,860 | 1.0 |
| large-values | 1,120 | 1,160 | 1.0 |
| paged-lists | 992 | 976 | 1.0 |
| past-reads | 739 | 745 | 1.0 |
| range-deletes | 305 | 257 | **0.8** |
| watch-replay | 353 | 346 | 1.0 |
| watch-resume | 269 | 241 | 0.9 |
| lease-churn | 1,160 | 1,100 | 1.0 |
| lease-expiry | 515 | 773 | 1.5 |
| compaction | 139 | 166 | 1.2 |
| defragment | 171 | 168 | 1.0 |
| backup | 491 | 591 | 1.2 |
| broadcast | 152 | 164 | 1.1 |
| reconnect | 969 | 1,210 | 1.2 |
| crowded-swap | 293 | 383 | 1.3 |

The worst gap is 5 ms for a deletion of 10,000 keys. It was neither repeated nor mended.

## Beside ZooKeeper and etcd, on 13005381

Three rounds, in turns. Each cell has the three in order. The first step of Swapline and ZooKeeper was one more warm-up: their read p50 was then 2.6 to 2.7 and 4.6 to 5.1.
etcd's step at a quarter came right after the full load, and two of its p99s show that. 570 of its requests failed in the first round. No strongest read was stale.

| | Swapline | ZooKeeper 3.8.0 | etcd 3.7.4 |
|---|---|---|---|
| **66,000 a second:** read p50 | 2.66, 2.57, 2.57 | 4.47, 4.15, 4.23 | 153, 41, 57 |
| Read p99 | 4.8, 4.9, 4.8 | 19, 22, 17 | 1,501, 1,073, 1,518 |
| Write p50 | 4.31, 4.01, 4.06 | 3.83, 3.56, 3.62 | 121, 33, 48 |
| Write p99 | 8.8, 8.7, 8.6 | 15, 17, 14 | 10,000, 660, 846 |
| µs a request | 96, 92, 90 | 216, 219, 220 | 282, 284, 283 |
| The largest replica's memory, MB | 290, 296, 295 | 3,245, 3,501, 3,186 | 681, 606, 649 |
| **With local reads:** read p50 | 1.22, 1.18, 1.18 | 0.73, 0.68, 0.70 | |
| Write p50 | 4.99, 4.64, 4.56 | 3.00, 2.68, 2.81 | |
| µs a request | 84, 81, 81 | 195, 191, 191 | |
| **16,500 a second:** read p50 | 1.53, 1.44, 1.45 | 2.04, 1.79, 1.78 | 4.99, 5.14, 4.71 |
| Read p99 | 2.8, 2.6, 2.6 | 4.1, 3.9, 3.9 | 209, 14, 98 |
| Write p50 | 2.90, 2.69, 2.71 | 2.15, 1.90, 1.93 | 4.12, 4.17, 3.91 |
| µs a request | 338, 313, 317 | 469, 442, 451 | 668, 627, 628 |
| **With local reads:** read p50 | 0.46, 0.44, 0.43 | 0.62, 0.58, 0.55 | |
| Write p50 | 3.00, 2.75, 2.76 | 2.08, 1.84, 1.77 | |

## Two small ones

**What naming costs a read,** on 13005381. One replica on one core answered 256 callers on 8 connections of grpc-go, over mutual TLS. Each kind of caller had 61 turns of 12,800 reads, in random order. The driver is not in this repository.

| Caller | The server's µs a read: median (quartiles) | On a busy machine, on 3e941192 |
|---|---|---|
| A common name | 8.55 (7.84-9.06) | 9.46 |
| The same again, to show the noise | 8.83 (8.37-9.02) | 9.41 |
| A URI | 8.73 (8.31-8.91) | 9.39 |
| A JWT of 987 bytes | **9.48** (8.87-9.83) | **11.01** |

A URI costs nothing that shows. **A long JWT costs 7 to 11%, which misses the target of 5%.** [Earlier runs](../decisions/api/outside-names.md#what-naming-costs-a-read) had 0.4 to 5.9%. A slower client also makes the server's batches smaller, and this does not tell the two apart.

**The load generator's watcher is faster than etcd's client.** In three runs of `BenchmarkBacklog` on 3e941192, it took 633 to 692 MB/s, and clientv3 559 to 585. Neither checks events there, and in a fleet the generator does.
So a real API server may take up to a fifth longer over a backlog than the Kubernetes fleet shows.

## Runs that gave nothing

One machine's Kubernetes runs did not start, and its nine runs beside ZooKeeper and etcd were cut off, by two mistakes in the script. No figure of theirs was seen.

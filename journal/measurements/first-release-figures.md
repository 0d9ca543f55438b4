# The first release's figures

**Status:** replaced by [runs of later builds](toward-250000.md), where those measured the same thing.

This was the manual's page on performance at 16c61bb, with the bbolt engine. [Performance](../../docs/performance.md) has today's.

Swapline carries the full Tidewater load through a swap with every gate passed: on one machine with a 1.6 GB file and with
8 GB, and on five separate machines with about 2 GB. etcd 3.7.4 fails the gates at a quarter of those rates. **With 8 GB and five
replicas on one disk, writes stall for up to 1.5 s during a swap,** and sometimes without one.
[Benchmarking](../../internal/lab/bench/README.md) defines the load, the gates and late-read seconds.

## Hardware and commands

Figures are of commit 1fe944d unless they name another. The machine is a virtual one that ran nothing else: 32 AMD EPYC
cores, 125 GB of memory, Linux 6.18, Go 1.26.8. Five replicas share 24 cores and one ext4 disk, and the load has the
other 8 cores. The host has other tenants. "Wait" is the time that the 32 cores together waited for it during a run, or a group of runs.
**The host was busy during each third seed,** with waits of 277 s for Swapline's three runs and 981 s for the other group, against 10-81 s before.
First use of memory is slow on this machine, so `dd` wrote to `/dev/shm` beforehand (12 files of 7,000 MiB at once).

```sh
CGO_ENABLED=0 go build -o swapline ./cmd/swapline
(cd tools && go build -o ../etcd go.etcd.io/etcd/server/v3)
on="--dir . --server-cpus 0-23 --load-cpus 24-31"
```

## The goals

| Measure | Goal | Measured | Verdict |
|---|---|---|---|
| Late-read seconds per swap, full load, 1.6 GB | At most 0.05 | 0; 0.19 with clientv3, whose own cores were nearly full | Met with the lean client |
| The same, 8 GB | At most 0.05 | 0.0003-0.022; 0.26 in one earlier run | Met, but for [that run](../decisions/storage/pacing-the-sweep.md) |
| Longest read on the swapping replica | At most 100 ms | 32-47 ms; 50-74 ms at 8 GB; 315 ms with clientv3 | Met with the lean client |
| Steady read p99, full load | 10 ms | 7.3, 7.6 and 23 ms; 8.2-10.8 ms at 8 GB | Met in two runs of three, at each size |
| Steady write p99, full load | 20 ms | 18.4, 19.5 and 41 ms; 21, 303 and 475 ms at 8 GB | Met in two runs of three at 1.6 GB; [missed](../decisions/storage/pacing-the-sweep.md) at 8 GB |
| Highest load held through a swap | 4 times etcd's | The full load in three runs of three; etcd did not hold a quarter | Met |
| CPU for a request, quarter load | 1/3 of etcd's | 0.30 | Met |
| Writes alone | Twice etcd's | 2.2 times | Met |
| Catch-up, quarter load | 1/3 of etcd's | 0.22 | Met |
| Anonymous memory, 8,000 connections a replica | 1/5 of etcd's | 0.17 | Met |
| The same, as keys grow | Flat | No more for six times the keys; 17% in a run whose disk stalled | Met |
| 20,000 concurrent reads through an 8 GB swap | Memory up 10% at most, no read over 500 ms | Up 1%, and 607 ms. On top of the full load, memory more than doubles | [Missed](../decisions/reads/crowds-of-readers.md) |
| Leader killed at the full load | Writes resume in 400 ms, no lease lost | 149-210 ms, none lost | Met |
| An hour of load | No election | None, on an earlier commit | Met |
| Restart with 8 GB | Serving in 2 s | Caught up in 211 ms, with a warm cache, on the first release | Not measured on format 3 |
| Five separate machines | The latency goals, and 5 times the rates | Every gate passes up to 1.25 times, with read p99s of 34-86 ms | [Missed](#five-separate-machines) |

Ratios are of medians. Each miss links to the journal entry with its measurements and what was tried.

## The full load

40,000 connections, 60,000 reads/s, 6,000 writes/s, 4,000 keep-alives/s and a scan a second, from the lean client.
The steady stretch is 30 s, since compaction's sweep takes about that long to get going.

```sh
./swapline bench $on --steady 30s --seed 71001               # also 71002, 71003
./swapline bench $on --steady 30s --seed 71011 --data 6GB    # also 71012, 71013
```

Each cell lists the three seeds in order. No request failed or was refused, and no watch was cancelled.

| | 680,000 keys, a 1.6-1.7 GB file | 4.2 million keys, an 8.6-8.7 GB file |
|---|---|---|
| Every gate passed | Yes, yes, yes | Yes, yes, yes |
| Catch-up | 2.9, 2.8, 3.0 s | 27.4, 23.2, 23.8 s |
| **From the replica's return on** | | |
| Late-read seconds | 0, 0, 0 | 0.022, 0.0003, 0.010 |
| Longest read, swapping replica | 45, 47, 32 ms | 74, 50, 67 ms |
| Longest read, any replica | 45, 47, 32 ms | 94, 58, 78 ms |
| Read p99 | 9.2, 9.5, 9.7 ms | 16, 14, 18 ms |
| Write p99 | 37, 31, 30 ms | **524, 270, 688 ms** |
| Peak anonymous memory of a replica | 325, 312, 307 MB | 389, 384, 392 MB |
| **Steady** | | |
| Read p50 | 3.6, 3.6, 5.5 ms | 3.8, 3.7, 3.7 ms |
| Read p99 | 7.6, 7.3, 23 ms | 8.2, 10.8, 8.7 ms |
| Longest read | 22, 25, 71 ms | 33, 60, 67 ms |
| Write p50 | 9.2, 9.2, 13 ms | 9.5, 9.5, 9.2 ms |
| Write p99 | 19.5, 18.4, 41 ms | 21, **475, 303 ms** |
| CPU for a request | 118, 118, 134 µs | 131, 128, 126 µs |
| Peak anonymous memory of a replica | 314, 312, 325 MB | 313, 366, 314 MB |

The worst run at 8 GB was an earlier one (f608fd3, seed 50011, wait 4 s), which also passed every gate. Its write p99 was 516 ms when steady and 1.4 s
in the swap, where 378 writes failed. It had 0.26 late-read seconds, a longest read of 184 ms and a catch-up of 23 s.

The write stalls at 8 GB are the shared disk's. With no Swapline running, 6,000 scattered pages a second hold up a small
sync on it for 0.7-0.8 s at p99, where the same pages in order take 3-41 ms: see [the journal](../decisions/storage/pacing-the-sweep.md).
A busy replica lets its heap grow to a fixed size, which could hide growth with the keys. With that turned off (`GOGC=100`, c50e5d0, no
fault, one run each), the two files took 267 and 277 MB.

## Other loads

One run each: `./swapline bench $on --steady 30s` with the flags shown. Every gate passed. Pairs of p99 are reads / writes.
Seeds 40042 and 40044 are of e860e9f.

| Flags | Late-read seconds | Longest read in the swap | Steady p99 | p99 in the swap | Catch-up | Peak memory | Wait |
|---|---|---|---|---|---|---|---|
| `--tls --auth --seed 71046` | 0 | 50 ms | 8.5 / 19.5 ms | 11 / 36 ms | 3.4 s | 451 MB | Under 56 s |
| `--client clientv3 --server-cpus 0-15 --load-cpus 16-31 --seed 40042` | 0.19 | 320 ms | 82 / 84 ms | 96 / 102 ms | 5.0 s | 319 MB | 9 s |
| `--scale 1.5 --catch-up 40s --seed 71043` | 0.002 | 60 ms | 80 / 113 ms | 14 / 47 ms | 3.7 s | 318 MB | The busy host |
| `--scale 2 --catch-up 40s --seed 40044` | 0.007 | 102 ms | 17 / 34 ms | 23 / 66 ms | 5.2 s | 357 MB | 2 s |

- **clientv3** sent up to 112 ms late, and its tail was as long before the swap as in it. In an earlier run it kept 14.6 of its 16 cores busy.
- **The highest load held** needs every gate passed and both p99s within 50 ms through the swap. Twice the rates miss that by their writes.
  1.5 times held it at e860e9f, with a steady p99 of 9.2 / 24 ms, and not in the run above.

### With the replicas' processors full

These fail the 500 ms gate and the gate on scans. No answer was wrong. One run each at bd2eebb, with `--dir .`.

| Load | Longest read, steady and swap | Anonymous memory, steady and swap | Catch-up | Writes refused |
|---|---|---|---|---|
| 20,000 readers and 1,000 writes/s, 8 GB: 480,000 requests/s | 323, 607 ms | 312, 314 MB | 63 s | 0.1% |
| 20,000 readers and the full load, 8 GB: 310,000 requests/s | 375 ms, **1.8 s** | 326 MB, **1.4 GB** | 75 s | 69-76% |
| Twice the full load on 8 cores | 330, 607 ms | 352, 348 MB | 14 s | 61-77% |

```sh
crowd="./swapline bench --dir . --data 6GB --readers 20000 --catch-up 3m --server-cpus 0-15 --load-cpus 16-31 --workers 16"
$crowd --machines 5000 --reads 0 --writes 1000 --keep-alives 100 --steady 20s --seed 30032
$crowd --steady 30s --seed 30031
./swapline bench --dir . --scale 2 --data 300MB --server-cpus 0-7 --load-cpus 8-31 --catch-up 40s --seed 30033
```

The journal has the profiles and the attempts: [crowds of readers](../decisions/reads/crowds-of-readers.md) and [reads first](../decisions/load/reads-first.md).

## Beside etcd

A quarter of the rates, still 40,000 connections, stock clientv3, a 1.4-1.5 GB file. The two systems and
[the baseline commit](baseline.md) took turns.

```sh
quarter="./swapline bench $on --scale 0.25 --client clientv3 --steady 10s --catch-up 60s"
$quarter --seed 71021                    # also 71022, 71023
$quarter --seed 71021 --server ./etcd
```

| | Swapline | etcd 3.7.4 |
|---|---|---|
| Every gate passed | Yes, yes, yes | No, no, no |
| Late-read seconds | 0.0001, 0, 0.044 | 2.5, 2.9, 12.7 |
| Longest read in the swap | 245, 24, 132 ms | 5.73, 5.73, 6.89 s |
| Linearizable reads that failed | 0, 0, 0 | 4,829, 5,741, 27,187 |
| Watches cancelled by compaction | 0, 0, 0 | 7,508, 7,608, 8,000 |
| Catch-up | 2.0, 1.9, 2.5 s | 8.9, 9.1, 17.6 s |
| Steady read p99 | 5.4, 7.7, 7.8 ms | 37, 38, 352 ms |
| Steady write p50 | 7.4, 7.8, 8.5 ms | 5.5, 5.6, 6.9 ms |
| Steady write p99 | 13, 15, 15 ms | 28, 31, 258 ms |
| Steady keep-alive p50 | 18, 18, 18 ms | 1.9, 2.0, 2.7 ms |
| Steady CPU for a request | 223, 243, 253 µs | 814, 819, 769 µs |
| Steady anonymous memory | 310, 309, 293 MB | 1.8, 1.8, 1.8 GB |

etcd's median write and keep-alive are quicker. In earlier runs the load generator fell behind during etcd's swaps (p99 lag of
10-104 ms), which is part of such latencies.

The README's plot is one more pair (f608fd3, seed 40051), on another such machine whose memory had not been written first. Both did worse
there. Swapline had 0.17 late-read seconds and a longest read of 231 ms, and etcd 6.2 and 6.0 s.

## Other faults

```sh
./swapline bench $on --fault kill-leader --data 200MB --steady 5s --seed 71031    # also 71032, 71033
./swapline bench $on --fault restart --data 6GB --steady 5s --seed 71045
```

With the leader killed at the full load, writes resumed in 149, 152 and 210 ms. No lease was lost, and the longest
reads were 225, 212 and 297 ms. In each run 751-997 writes failed. etcd took 1.21 s, in one earlier run at a quarter load.

A follower with a 7.9 GB file, killed and started at once, had caught up after 211 ms, and every gate passed. The longest read
took 381 ms. 8,000 clients reconnected together, and the slowest was greeted after 189 ms. That is one run, with a warm cache and
without TLS: [the journal](../decisions/storage/pins-and-cold-files.md#cold-files) has cold restarts.

## Five separate machines

Five 8-core virtual machines, with the load on 16 others of four cores: see
[benchmarking](../../internal/lab/bench/README.md#a-running-cluster-and-several-machines) for the commands. They are joined by user-space tunnels,
one thread on each machine, over which a serializable read alone takes 6 ms. Processors differ by up to a factor of two, and
one voter often lost about a core to its host. A follower was paused for 10 s. The file had 680,000 keys and reached 1.7-2.2 GB.

**The full load passes every gate,** in six runs of six at 926e2a8, without TLS. The latency goals are missed. Each cell lists three seeds.

| | Lean client, seeds 30021-30023 | clientv3, seeds 30031-30033 |
|---|---|---|
| Steady read p50 | 18, 13, 28 ms | 16, 15, 14 ms |
| Steady read p99 | 51, 47, 86 ms | 61, 68, 84 ms |
| Steady write p99 | 68, 60, 109 ms | 74, 76, 90 ms |
| Longest read | 267, 279, 296 ms | 322, 356, 402 ms |
| Late-read seconds | 1.4, 1.1, 7.5 | 1.8, 0.94, 1.2 |
| Watch delay p99, from the return on | 3.0, 2.5, 2.0 s | 3.1, 2.9, 2.4 s |
| Catch-up | 14, 14, 19 s | 15, 16, 18 s |

In the third lean run the slow voter led. An earlier run (120b076) failed the 500 ms gate, with reads of up to 549 ms on one load machine.

Other loads, one run each with the lean client. None had a wrong answer, in the runs that gave a report.

| Load | Commit | Result |
|---|---|---|
| 1.25 times the rates | 9d3bbcc | **Every gate passed.** Steady p99 34 / 51 ms, longest read 238 ms, 1.1 late-read seconds |
| 1.5 times | 9d3bbcc | Everything was answered, but the longest read took 1.05 s. In a run at 926e2a8 one voter's tunnel dropped packets, and reads timed out |
| 1.75 times | 9d3bbcc | Four tunnels dropped packets. The run was stopped before its report |
| Twice, no swap | 54ba775 | 95% answered, with reads of up to 5 s. No lease lost and no election |
| Full, from 80 one-core machines, no swap | Just before 54ba775 | Everything was answered. Read p99 262 ms, longest read 1.2 s |
| The same with a swap | 926e2a8, 9d3bbcc | Failed twice: 18% of reads and 66% of writes refused under the slow leader, and no catch-up in 43 s under another |
| Full, with each voter held to 60 Mbit/s for 40 s | f184535 | One election, and no lease lost. A second after the cap was lifted, 96% of reads succeeded |

**The tunnels are the limit, so five times the rates is out of reach here.** A call takes at least three packets. At the full load
a voter's tunnel carries 55,000-62,000 a second on 60-80% of its thread, and it starts to drop them at about 100,000. Five times the rates would
need over 210,000. At 1.25 times the leader used 2.2 of its 8 cores: 22% in system calls, 14% looking keys up, and 7-8% each in collecting,
flushing, applying and compressing. At 97 µs a request, five times the rates would also take 34 of the 40 cores.
[The journal](../decisions/failover/full-network.md) has what fills first, and the remedies.

On earlier machines of the same kind, etcd failed the 500 ms and scan gates [at a quarter of the rates](many-machines.md#the-swap-with-clients-on-many-machines).
With an 8 to 11 GB file (bd058ba), catch-up took 31 s, and the load machines that kept up saw a steady p99 of 21 / 30 ms and passed
every gate. The rest were saturated, so that run failed as a whole, as did two before it. That size has not been run again.
[Scaling](../../docs/scaling.md) has read replicas on separate machines.

## An hour of load

The full load with no fault, on the five separate machines: commit bd058ba, 4.2 million keys, the lean client, one run.
Twelve copies ran `swapline bench --endpoints $URLS --copies 12 --copy $I --skip-load --data 6GB --fault none --steady 60m`.

| Measure | Result |
|---|---|
| Elections, wrong answers, leases lost | None, in 274 million checked answers and 360 compactions |
| Six copies on two 8-core machines | p99 of 24-26 ms for reads and 34-36 ms for writes; longest read 258 ms; every gate passed |
| Six copies on one-core machines | Each failed the 500 ms gate, with reads of up to 30 s. They were saturated and sent up to 28 s late, and 25 of their watches were cancelled as compacted |
| Anonymous memory of a replica | Up to 466 MB, with no trend |
| Bytes in use | 7.8 GB when loaded, 9.1 GB at the start, 10.7 GB after 20 minutes, and 11.1 GB from 40 minutes on, in a file of 12.3 GB |
| Disk writes of a replica, sampled for 10 s | About 60 MB/s, in 3,300 operations |

A second run (963acbc, a 2 GB file, three load machines) was stopped after 17 minutes. It had no election, but 1,345
leases expired while one load machine's tunnel was dropping packets.

## Each feature by itself

`./swapline bench wide $on --against ./etcd` at 03d2e69, three alternating runs: median (range). The ratio is etcd's median over
Swapline's. The waits were 3-72 s. [The journal](every-feature-beside-etcd.md) has other sizes and the causes of the gaps.

| Workload | Swapline | etcd | Ratio |
|---|---|---|---|
| writes | 3.45 s (3.10-3.46) | 7.63 s (6.69-7.99) | 2.2 |
| compare-and-swap | 1.86 s (1.77-1.89) | 3.06 s (2.73-3.12) | 1.6 |
| large-values | 1.04 s (1.02-1.15) | 1.22 s (1.18-1.36) | 1.2 |
| paged-lists | 971 ms (958-1,130) | 2.51 s (2.43-2.76) | 2.6 |
| past-reads | 618 ms (598-632) | 858 ms (802-867) | 1.4 |
| range-deletes | 279 ms (207-301) | 365 ms (343-372) | 1.3 |
| watch-replay | 457 ms (447-480) | 1.17 s (1.12-1.22) | 2.6 |
| watch-resume | 315 ms (265-348) | 631 ms (398-688) | 2.0 |
| compaction | 457 ms (448-488) | 2.30 s (2.27-2.36) | 5.0 |
| defragment | 396 ms (368-403) | 825 ms (770-912) | 2.1 |
| backup | 544 ms (489-587) | 833 ms (798-863) | 1.5 |
| broadcast, p99 | 102 ms (94-106) | 209 ms (209-233) | 2.0 |
| reconnect | 1.11 s (1.11-1.23) | 1.90 s (1.79-1.92) | 1.7 |
| crowded-swap, longest read, one run | 288 ms | 4.48 s | 16 |
| lease-churn, one run at e860e9f | 1.11 s | | |
| lease-expiry, one run at e860e9f | 994 ms | | |

The two on leases last ran beside etcd at 39ac21a, on six busy cores, where Swapline was 17 and 79 times as fast.

## Read replicas

**These figures are of the first release,** with its storage engine, and have not been measured again.

The machines were virtual: 8 cores for each voter, and **one core for each read replica** and dense host.
They were joined by user-space tunnels with a round trip of 2 ms or more. A tunnel runs on its machine's own cores: a
saturated read replica got a third of its core. Processors differed by up to a factor of two. So the rates are far
below those of real hardware, where one pinned core answered about 47,000 reads a second. Each figure is one run without TLS, and
every answer was checked. The journal has every run, with its commit: [on 222 machines](../decisions/topologies/small-read-replicas.md#222-machines), and
[on 984](a-thousand-machines.md) with an earlier server, which the last two rows are from.

| Measure | Goal | Measured | Verdict |
|---|---|---|---|
| Linearizable reads, from 5 to 100 read replicas | 80% of linear, and over 1,000,000/s | 1,341,000 and 1,420,000/s, at 91% and 96% | Met |
| The leader's CPU, 200 read replicas against none | Within 20% | 1.58 against 1.46 cores, at 6,000 writes/s; 1.30 against 0.95 in a pair whose files differed | Met in one pair of two |
| Write p99, the same | Within 20% | 23.0 against 24.1 ms; 25.1 against 21.0 ms | Met |
| One write reaching 40,000 watchers, p99 | 100 ms | 104 and 123 ms (median 47 ms), on 200 read replicas at a tenth of the rates | Missed |
| Five inner read replicas killed together: those below serve again | 1 s, no lease lost | 0.89 s at the longest, and no lease lost. With two frozen, 0.75 s | Met at half the Tidewater rates |
| 100 empty read replicas joining, against one | 6 times | 13.6 s against 2.7 to 4.0 s, with 200 MB of values | Met |
| An idle replica | 30 MB, 0.5% of a core | Voters: at most 17 MB; 0.50% at the median of 125, and at most 0.94%. Read replicas that feed none: 0.34-0.47% | Memory met; CPU missed by about half of the voters |
| 1,000 machines, 3,000 replicas | | 984 machines and 3,215 replicas | See [under faults](#under-faults) |

### Linearizable reads

100 read replicas were attached, 54 to 64 of them one hop from a voter, and the cluster took 1,000 writes a second.
Each loaded replica had one copy of the load on another machine, which kept reads in flight on four connections for 8 s.

| In flight on each | Replicas under load | Reads/s | Of linear | p50 / p99 of the median replica | Longest attempt |
|---|---|---|---|---|---|
| 256 | 5 | 74,100 | | 11 / 72 ms | 263 ms |
| 256 | 25 | 428,800 | 116% | 11 / 57 ms | 204 ms |
| 256 | 50 | 804,900 | 109% | 12 / 60 ms | 282 ms |
| 256 | 100, two runs | 1,420,400 and 1,341,300 | 96% and 91% | 14 / 66 ms | 264 ms and **1.08 s** |
| 1,024 | 100 | 1,318,400 | | 76 / 209 ms | **1.04 s** |

Those five were slow ones. Against the rate on 25, the runs on 100 are 83% and 78% of linear.

The voters' machines stayed at most a third busy. Those one hop away were over 90% busy, of which the server had a third, and those below
them 60%. **Readers that never pause can keep a one-core replica past the 500 ms limit**: 2 and 7
of the 100 in the bold rows. These times are the client's, and include the tunnel.

Copy I is below. Load the data first with `--load-only`, and join the results with `swapline bench merge`.

```sh
swapline bench --endpoints $READ_REPLICA --copies 100 --copy $I --start-at $START --skip-load \
    --data 200MB --machines 400 --readers 102400 --reads 0 --serializable 0 --scans 0 --writes 1000 --keep-alives 100 \
    --fault none --warmup 2s --steady 8s --json part-$I.json
```

### Under faults

For three minutes, 984 machines ran two things under partitions and power cuts, with 607 histories recorded by
`swapline torture record`. **Every history passed.**

| | One large cluster | Dense hosts |
|---|---|---|
| Replicas | 5 voters and 200 read replicas, with a 1.6 GB file | 3,010, in 602 clusters on 490 hosts, with logs of 5 to 15 entries |
| Load | Five recorders, at 100 requests/s each | 30 requests/s for each cluster |
| Faults | 2 partitions, 4 power cuts (one of the leader), 1 disk lost | 2 partitions, 280 power cuts, 24 disks lost, 8,430 pauses, kills and stops |
| Checked | 22,848 writes, 56,184 reads, 1 install | 1,118,031 writes, 2,022,127 reads, 6,078 installs |
| Wrong answers, lost writes, leases ended early | None | None |
| Slowest answer or refusal, from a replica that was answering pings | 310 ms | 455 ms |

The 40,000 connections were not part of that run. They ran on 222 machines, with 200 read replicas and a 1.7-2.0 GB file. No answer
was wrong and no lease was lost.

| Share of the Tidewater rates | Faults | Read p50 / p99 | Reads that failed | Longest attempt at a running replica |
|---|---|---|---|---|
| Half, for 32 s | 5 inner replicas killed | 12.5 / 100 ms | None | 405 ms |
| Half, for 112 s | 4 power cuts (one of the leader), 1 disk lost, 2 partitions, 2 freezes | 16 / 336 ms | None | 353 ms, in five histories that all passed |
| All, four runs of 20-30 s | 4 inner replicas killed in one | 18-51 ms / 0.34-1.5 s | 0 to 21 of over a million | 456, **665, 742 and 986 ms** |

**One-core read replicas on these machines hold half the rates, and only just carry the full ones.** Applying, flushing and compacting the
writes take most of the server's share, whether or not it feeds others. Some machines are then full at any moment, and miss the 500 ms limit.

## Sizing

The costs here and in the next section were measured on the first release. Today's voters spend [about 20% more CPU](earlier-figures.md#the-full-load) on a request.

- **Disk and memory:** the same as a voter. Each read replica has the whole file, and room for a second during a swap.
  Leave enough memory for the page cache to hold the keys that are read. Under load, expect up to 300 MB of heap.
- **CPU:** about 35 µs for each write in the cluster, whoever made it, and about 18 µs for each multiplexed read. At 6,000
  writes a second that is a fifth of a core before the first read. A downstream adds up to a twentieth of a core.
  **At those rates, give a read replica two cores or more.** The run on 200 machines has not been repeated with two.
- **Voters:** make them alike. Any can become the leader, and a leader with one core slows the whole tree.
- **Network:** each write of the Tidewater load is about 540 bytes in a feed, compressed, so 3.3 MB/s in, and up to 26 MB/s out of a read
  replica and 53 MB/s out of a follower. Under TLS a feed is [not compressed](../../docs/operate/security.md): 9 MB/s in and up to 72 MB/s out.
  Lower `--fan-out` on voters whose links cannot spare that.
  A file is sent as fast as the link allows, so on a slow link with a long queue it delays the donor's clients too.
- **Count:** a few large read replicas give lower latency than many small ones, and apply each write fewer times.
  One with under three cores also spaces a fleet's reads and writes further apart, which adds up to 3 ms to their median.
- **Broadcasts:** a value of S bytes that N clients watch is N × S bytes to send. One replica on four cores reached 8,000
  watchers within 75 ms with values up to 10 KB, and in about 170 ms with one of 48 KB.
- **Dense hosts:** most of an idle voter's CPU goes to heartbeats. With `--heartbeat-interval 200`, followers took
  0.3% of a core and the leader 0.44%.

## The next limit

Every replica applies every write, so read replicas add no write capacity, and writes take from the reads of all of
them. With c cores to itself and W writes a second, a read replica can answer about (c − 0.000035 W) / 0.000018 reads a
second. For one core that is 44,000 at 6,000 writes, and zero at 28,000. With the third of a core that the machines above
left it, it is zero at 9,500, before it has fed anyone. An inner replica's link fills at about the same rate as a whole core:
8 × 540 B × W is 1 Gbit/s at 29,000 writes a second. A follower that feeds 16 gets there at 14,000. Past any of these, use larger machines, or split the keys among
independent clusters.

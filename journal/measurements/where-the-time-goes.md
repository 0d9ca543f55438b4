# Where the time goes at 250,000 machines

**Status:** current.

One run of each fleet through a swap, under real conditions, with encrypted values and seed 58213. The build is 286cadd5.
The machine was virtual: 32 AMD EPYC cores, of which the five replicas had 24 and the load 8, and one ext4 disk. No answer was wrong, and no fleet was held.

`perf record -a -g` sampled every core 19 times a second. A sample counts as sending or as disk if the kernel's network or file code is on its stack, and as computing otherwise.
The host's stolen time is inside those figures. Times are in ms, and two figures are the steady one and the one from the replica's return on.

| | Kubernetes | Proxied | Direct |
|---|---|---|---|
| Requests a second | 64,600 | 92,000, and 1,000,000 events | 135,000, and 45,000 events |
| **Read:** the limit is one round trip | 2 | 2 | 2 |
| Typical | 6.9; 9.5 | 49; 22 | 8.5; 24 |
| Slowest 1%. The gate is 50 | 32; 72 | 197; 147 | 94; 250 |
| **Write:** the limit is two round trips and a sync | 4.5 | 4.5 | 4.5 |
| Typical | 20; 30 | 1,250; 46 | 15; 40 |
| Slowest 1%. The gate is 250 | 217; 352 | 5,110; 868 | 96; 250 |
| **Catch-up,** s | 15.7 | 17.3 | 12.0 |
| Its limit: the file's bytes over the link's 1.25 GB/s | 4.6 | 2.4 | 1.4 |
| **The replicas' cores, steady:** the limit, counted below | 4.8 | 4.1 | 2.8 |
| Computing | 12.3 | 13.7 | 12.8 |
| Sending and receiving | 2.7 | 3.7 | 4.7 |
| In the file system | 2.2 | 1.4 | 0.9 |
| Idle | 6.8 | 5.2 | 5.6 |
| Idle in the 3 s after the return | 4.5 | 4.6 | 3.9 |
| Cores that the host kept waiting, steady | 3.2 | 9.5 | 0.6 |
| The disk: MB/s, and the share of the time that it was busy | 560, 90%; 856, 88% | 267, 71%; 459, 84% | 155, 57%; 241, 41% |
| The load's busy cores, of 8 | 3.8; 4.0 | 6.6; 7.1 | 5.8; **8.0** |

The limit on cores takes 12 µs on each of five replicas for a write, 11 for a read, 9 for a keep-alive, 7 for an event that is sent alone, 2 for one with its previous value, 0.3 for one among many, and a core for the relay between zones.
Those are estimates from the cost of the system calls and of the memory that each must touch.

| Busy cores, steady; in the 3 s after the return | Kubernetes | Proxied | Direct |
|---|---|---|---|
| Raft, links and forwarding | 3.2; 2.5 | 2.3; 2.1 | 2.1; 1.5 |
| Applying | 3.0; 2.9 | 2.8; 2.2 | 1.9; 1.3 |
| Watches | 2.1; **4.7** | 2.6; **3.8** | 1.3; 2.1 |
| The poller | 1.7; 1.4 | 2.6; 2.6 | 2.2; 2.9 |
| Reads | 1.2; 0.9 | 1.6; 1.5 | **4.4; 4.5** |
| Keep-alives | | 1.1; 1.0 | 1.3; 1.3 |
| The file; the log | 1.5, 1.2; 2.2, 0.9 | 1.2, 0.7; 1.0, 0.5 | 0.8, 0.5; 0.2, 0.1 |
| Go's scheduler; its collector | 1.3, 0.5; 1.0, 0.6 | 1.4, 0.8; 1.5, 1.2 | 1.1, 1.0; 1.0, 1.0 |
| The transfer; handshakes | 0.7 | 0.6 | 1.3; 1.2 |
| The relay, and other kernel work | 1.6; 1.7 | 1.7; 1.5 | 1.5; 1.8 |

## Why the last ones were last

- **Kubernetes:** the late reads and writes fall in the waves of writes and in the 4 s after the return, when the shared disk is about 90% busy. The returning replica's watchers are the last to be served: they are current after 16 s.
- **Proxied:** the host took up to 9.5 cores. Steady writes then queued for seconds while 5 of the replicas' cores stood idle, so some one thread or limit was full, and not the machine.
- **Direct:** 27% of the reads of one steady second were late, which is more than one replica's share. After the return, the load's own cores were full.
  It made 2,700 handshakes a second of the 10,000 that were planned. Half of the crowd was back after 5.6 s, and the last after 11.2, nearly all of it spent waiting in the load.

So the replicas take three to six times the limit's CPU, and still leave cores idle while requests wait. Both the work and the coordination must shrink, and the load generator must get cheaper before the direct fleet can be judged.

## After pacing, drafts, format 4 and the work on crowds

The same runs of 4b3df21e, with timers added at each stage of a read and a write. No answer was wrong, and no fleet was held.
**The host took much of the machine,** and tests ran beside the direct fleet on about nine cores. So that column shows a starved cluster. [The quiet runs](fleets-at-250000.md) have the verdicts.

| | Kubernetes | Proxied | Direct |
|---|---|---|---|
| Cores that the host kept waiting: steady; in the catch-up | 1.3; 4.3 | 6.2; 2.7 | 7.0; 4.4 |
| **Read:** typical, against a limit of 2 | 6.9; 9.7 | 15; 11 | 27; 90 |
| Slowest 1% | 22; 41 | 172; 51 | 492; 2,230 |
| **Write:** typical, against a limit of 4.5 | 28; 40 | 44; 31 | 52; 197 |
| Slowest 1% | 68; 123 | 442; 76 | 5,070; 2,420 |
| Watch delay after the return: typical, slowest 1% | 46, **1,610** | 66, 705 | 164, 2,620 |
| **Catch-up,** s, against limits of 4.8, 2.4 and 1.4 | 18.2 | 6.5 | 19.3 |
| **The replicas' cores, steady:** the limit | 4.8 | 4.1 | 2.8 |
| Computing | 11.0 | 12.5 | 12.1 |
| Sending and receiving | 1.9 | 3.3 | 5.1 |
| In the file system | 1.3 | 0.9 | 0.8 |
| Idle | 9.8 | 7.3 | 5.9 |
| The largest parts | Applying 2.9, raft and links 2.2, watches 2.2 | Reads 2.7, watches 2.2, the poller 2.1 | Reads 5.4, the poller 2.4, watches 1.8 |
| The disk, MB/s | 532; 753 | 293; 569 | 97; 183 |

A request takes under 0.2 ms of CPU, so nearly all of its time is waiting. The timers say for what. Each cell has the steady median, 90th and 99th percentile, in ms.

| Stage | Kubernetes | Proxied | Direct |
|---|---|---|---|
| A read waits for its round to begin | 0.7, 2.6, 3.8 | 2.2, 5.9, 13 | 2.7, 11, 26 |
| The round finds its index. The limit is 2 | 2.6, 3.6, 6.3 | 3.9, 12, 27 | 5.7, 20, 50 |
| The applier reaches that index | 0, 3.8, 12 | 0, 10, 24 | 0, 10, 36 |
| The round's reads are answered | 0.4, 0.9, 2.3 | 0.6, 14, 93 | 5.2, **50, 128** |
| A write waits for its batch at a follower | 3.1, 5.7, 8.0 | 4.5, 9.6, 20 | 3.7, 13, 32 |
| And again at the leader | **8.8,** 12, 13 | **12,** 17, 50 | **11,** 20, 57 |
| For room in the window | 0, 0, 0 | 0, 0, 147 | 0, 24, 821 |
| It is committed and applied. The limit is 2.5 | **13,** 24, 42 | **20,** 74, 132 | **16,** 97, 361 |
| Of that, one sync of the log, which the mark's follows | 1.6, 3.5, 8.4 | 2.3, 8.2, 20 | 2.1, 8.4, 25 |
| Of that, from the commit until it is applied | 2.9, 6.4, 14 | 3.9, 35, 179 | 2.7, 34, 388 |

- **A typical write waits by design:** two batches, and then a commit in which one batch is sent, synced twice and applied in turn. That is far inside the gate, and is what pacing paid for its CPU.
- **Kubernetes' last ones are one watcher's backlog.** The returning replica owes one stream 6.5 s of events with their previous values, and sends them in 2.2 s. No other gate failed.
- **When the host takes cores, the tail is single threads, while five or more cores are idle.** An applier that loses its core is 180 to 390 ms behind, the window then holds writes, and a round's reads are answered late.
- **The CPU is still three to six times the limit.** In the direct fleet, a read's lookup and reply alone cost about 55 µs, against 11.

## The swap of 8 GB under the full load

`swapline bench --server-cpus 8-31 --load-cpus 0-7 --steady 10s --data 7200MB --swaps 2 --seed 91021`, once for each build, on a fresh virtual machine. No answer was wrong, and every gate passed.
The third column has [the fixed rules](../decisions/load/fixed-rules-for-the-heap.md). Latencies are those of the second swap. One replica swaps, so its phases run side by side and have no tail of machines.

| | Release 5 | Before (c44954ff) | After |
|---|---|---|---|
| **Catch-up,** s, of the two swaps. The limit is 3.1: 7.7 GB at the disk's best 2.5 GB/s | 4.9, 12.3 | 10.0, 10.7 | 7.3, 6.2 |
| Staging the file | 4.4, 11.6 | 9.4, 10.1 | 6.9, 5.8 |
| Of that, inside `pwrite`. With quick memory it takes 2.3 | 3.1, 4.1 | 4.9, 3.3 | 5.5, 2.8 |
| Of that, waiting for the disk | 0.8, 6.9 | 4.0, 6.1 | 0.6, 2.0 |
| Of that, waiting for the donor, or giving way | 0.5, 0.6 | 0.6, 0.7 | 0.7, 1.0 |
| Finding a donor, the swap itself and the replay | 0.4, 0.7 | 0.6, 0.6 | 0.4, 0.4 |
| **Read,** ms: typical and slowest 1%, steady | 2.0, 4.4 | 2.8, 5.4 | 2.2, 5.5 |
| From the return on | 2.4, 7.2 | 3.2, 7.3 | 2.4, 7.0 |
| **Write,** ms, steady | 4.6, 44 | 4.9, 8.7 | 5.0, 74 |
| From the return on | 10, 70 | 9.7, 115 | 6.5, 66 |
| **A replica's memory,** MB: steady; from the return on | 496; 534 | 873; 934 | 526; 540 |
| CPU for a request, µs | 136 | 121 | 131 |
| **The replicas' 24 cores:** steady; in the first swap's first 3 s | | | |
| Computing | 6.1; 8.3 | 6.3; 5.6 | 6.6; 7.3 |
| Sending and receiving | 2.7; 2.6 | 2.2; 1.9 | 2.3; 2.4 |
| In the file system | 1.1; 2.2 | 0.9; 0.8 | 1.1; 2.3 |
| Idle | 14.0; 10.9 | 14.7; 15.6 | 14.0; 12.0 |
| Of the busy ones, the transfer at both ends | 3.5 | 1.0 | 3.0 |

**Nine tenths of a catch-up are one goroutine that writes the new file, and the machine decides how long that takes.** The staging code has not changed since release 5.

- **Memory.** The virtual machine gives free pages back to its host after 2 s, and pays for each again at first use. The same `pwrite`s took from 2.3 to 6.0 s.
- **The disk** has [two speeds](../decisions/storage/sharing-the-disk.md), 2.5 GB/s and about 0.6. It turns slow by how much has been written lately, by anybody.
- **When both are quick, the swap is at the disk's limit.** With three replicas and 5.4 GB, the new build caught up in 2.4 s against a limit of 2.2. Release 5 ran next, met the slow disk, and took 8.2.
  A build of c44954ff with every controller off met it too, and took 15 s for the 8 GB.

So release 6's changes cost latency and memory, but I could not show that they cost the catch-up. To be quicker than the slow disk, a swap would have to write less than the whole file, which needs another format.

**A guess that did not hold.** Release 6's first swaps all spent 4.9 to 6.0 s in `pwrite`, and release 5's 2.3 and 3.1. I thought that release 6 caches its file in smaller pieces, which the new file's larger ones cannot reuse.
In a trial outside the server, 1 GB took 0.35 s over small pieces and 0.32 over large ones, and smaller writes took longer. But memory was quick just then, so that difference is still unexplained.

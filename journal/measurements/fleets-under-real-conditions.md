# The fleets under real conditions: every run

**Status:** current.

The machines were virtual, with 32 AMD EPYC cores, Linux 6.18 and one ext4 disk. The replicas had 24 cores and the load 8. `dd` first wrote about 48 GB to `/dev/shm`.
Values were encrypted and the history was 60 s, unless a row says otherwise. [The method](../decisions/development/real-conditions.md) has its own entry.
No finished run had a wrong answer. Latencies are p99 in ms, steady and then in the fault.

## Searches and single sizes

These are of fd379e99, which did not yet let the disk settle after the set-up. Seeds count up within a search.

| Fleet, fault, first seed | Machines | Held | Read | Write | Notes |
|---|---|---|---|---|---|
| Kubernetes, swap, 157112371 | 180,000 | No | 14, 52 | 68, 672 | Catch-up 8.1 s |
| | 144,000 | Yes | 21, 16 | 70, 37 | 5.0 s |
| | 161,000 | No | 13, 33 | 72, 1,410 | 12.1 s. Watch delay too |
| Proxied, swap, 38211901 | 190,000 | Yes | 22, 46 | 28, 52 | |
| | 238,000 | No | 46, 58 | 60, 68 | The generator may have been the limit |
| | 213,000 | No | 29, 68 | 48, 56 | |
| Direct, swap, 509116247 | 45,000 | No | 7.4, 90 | 12, 109 | Dials 2.0 s late |
| | 32,100 | No | 6.0, 72 | 11, 80 | 1.2 s late |
| | 22,900 | Yes | 6.0, 49 | 10, 54 | 1.6 s late |
| Kubernetes, killed leader, 26548674 | 225,000 | No | 38 | 459 | Before the fault |
| Proxied, killed leader, 918660632 | 225,000 | Yes | 26, 48 | 32, 74 | |
| Direct, killed leader, 229504694 | 150,000 | Yes | 21, 360 | 40, 483 | These include the second that is excused |
| Kubernetes, dark zone, 749015382 | 150,000 | No | 25 | 410 | Before the fault |
| Proxied, dark zone, 777221594 | 175,000 | Yes | 20 | 26 | |
| Direct, dark zone, 548686257 | 100,000 | No | 38 | 70 | A read waited 675 ms. Dials were 5.9 s late, and the generator 125 ms |
| Kubernetes, rolling restart, 342002259 | 175,000 | No | 26 | 360 | Before the fault |
| Direct, rolling restart, 959235697 | 60,000 | Yes | 9.2, 26 | 14, 32 | |

With an earlier relay that took two cores, Kubernetes and proxied held 150,000 through a swap, and direct missed at 60,000 with a read p99 of 60.

These are of 3c783ea3, which waits for the cleaner and syncs the file system first. With that wait, no Kubernetes run of ten failed before its fault. Without it, three of seven had, at mostly larger sizes.

| Fleet, fault, seed | Machines | Held | Read | Write | Notes |
|---|---|---|---|---|---|
| Kubernetes, killed leader, 605108387 | 175,000 | Yes | 16, 35 | 88, 64 | |
| Kubernetes, dark zone, 877808872 | 140,000 | Yes | 11 | 53 | Catch-up 12.1 s |
| Kubernetes, rolling restart, 750469140 | 140,000 | Yes | 13, 12 | 55, 23 | |
| Kubernetes with real values, swap, 959451381 | 161,000 | No | 11, 14 | 24, 27 | The failed gate's line was not kept. The generator may have been the limit, which suggests watch delay |
| Proxied, rolling restart, 316275640 | 175,000 | Yes | 18, 20 | 24, 27 | |
| Direct, dark zone, 567874600 | 30,000 | Yes | 8.2 | 12 | Dials 3.0 s late |
| `direct-idle`, swap, 215794065 | 23,000 | No | 5.8, 63 | 9.7, 70 | 10 s of history. Its count of cancelled watches was not kept |
| `large-objects`, swap, 814886260 | 50,000 | Yes | 8.7, 13 | 70, 156 | A file of 5.1 GB, and a catch-up of 7.4 s |
| `many-keys`, swap, 922181766 | 75,000 | No verdict | | | Stopped after 5.5 minutes, just after its backup of 11.7 GB was prepared |

## What the fixes since release 5 cost

Release 5 and 419ecf64 took turns under one generator, through a swap, with seeds 73210 to 73212. Each cell has release 5's three runs, and then the later build's. No lease was lost.

| | Kubernetes, 140,000 | Proxied, 190,000 | Direct, 30,000 |
|---|---|---|---|
| Held | 3; 2 | 2; 1 | 3; 1 |
| Steady read p50 | 4.6, 4.2, 4.4; 4.2, 4.2, 4.4 | 6.5, 4.9, 4.9; 5.3, 5.1, 5.0 | 3.9, 3.8, 3.8; 3.9, 3.8, 3.9 |
| Steady read p99 | 16, 10, 11; 11, 13, 10 | 33, 24, 21; 21, 27, 26 | 6.5, 5.9, 5.8; 6.0, 6.1, 6.4 |
| Steady write p99 | 80, 26, 20; 59, 29, 28 | 53, 27, 26; 30, 34, 31 | 11, 10, 10; 11, 11, 11 |
| µs a request | 330, 334, 365; 310, 338, 343 | 232, 235, 239; 239, 249, 242 | 527, 504, 509; 506, 498, 535 |
| Read p99 from the return on | 17, 21, 16; 17, 14, 25 | 57, 40, 31; 53, 53, 45 | 46, 45, 38; 30, 57, 55 |
| Write p99 then | 28, 139, 29; 28, 23, 360 | 88, 48, 36; 44, 60, 41 | 48, 58, 50; 39, 66, 61 |

The host kept 2.8 processors waiting in release 5's first proxied run.

Four held of nine against eight looked like a regression, most of all in the direct fleet. Five more pairs of that fleet, with `--steady 4s` and seeds from 73220, did not bear it out.
Release 5's read p99 was 60, 111, 57, 47 and 70, and the later build's 66, 49, 38 and 57. Its fifth was 786, while the host kept 14.6 processors waiting.
So at the edge of a gate, three runs cannot tell two builds apart.

The proxied fleet had no more pairs. The later build took 1 to 6% more CPU in each of the three, and its read p99 after the return was higher in both quiet ones. A small cost there is not ruled out.

# Beside release 6, after the fixed rules

**Status:** current.

Release 6 (e5968578) and 3d7638dd took turns on a fresh virtual machine of 32 cores, with seeds 92101 to 92103 and the newer load generator. No answer was wrong in the 18 runs.
The host kept the first runs of release 6 waiting for 676 core-seconds, and the others for 4 to 22. `A > B` is the steady figure, and the one from the replica's return on. Times are in ms unless marked.
[The decision](../decisions/load/fixed-rules-for-the-heap.md) says what changed.

## The full load at 8 GB

`--server-cpus 8-31 --load-cpus 0-7 --steady 10s --data 7200MB`. Every run passed every gate.

| | Release 6 | New |
|---|---|---|
| Steady read p50 | 3.20, 3.01, 2.82 | 2.30, 2.18, 2.30 |
| Read p99 | 11.5 > 7.94, 10.5 > 7.42, 5.89 > 6.78 | 6.14 > 7.42, 5.76 > 7.30, 5.89 > 7.17 |
| Write p99 | 17.4 > 24.1, 14.3 > 51.2, 9.98 > 92.2 | 10.8 > 26.6, 9.73 > **225**, 38.9 > 56.3 |
| Longest read from the return on | 27.5, 27.8, 29.5 | 42.7, 34.2, 26.3 |
| Catch-up, s | 6.10, 9.92, 14.3 | 5.25, 9.33, 6.89 |
| The victim's watchers were current after | 107, 110, 95 | 119, **6,070**, 147 |
| Memory, MB | 882 > 876, 833 > 854, 838 > 968 | 430 > 528, 416 > 570, 412 > 541 |
| CPU for a request, µs | 138, 135, 131 | 154, 151, 155 |

Memory is near release 5's. **The catch-up and the median read still miss its 4.0 to 6.2 s and 2.0 ms,** and a request takes a seventh more CPU than in release 6.

- **The catch-up** is the writing of the file, which [the machine's memory and disk decide](where-the-time-goes.md#the-swap-of-8-gb-under-the-full-load). Release 5 was not among these runs. In four others it took 4.2, 4.9, 12.3 and, for 5.4 GB, 8.2 s.
- **The median read** was 2.18 against release 5's 1.95 in the one pair that ran in turn. The rest was not traced. A round that finds the last one still out waits longer than in release 5, which may be the cause.
- **The second run** probably met the slow disk. Events count as late after 200 ms, so slow writes alone keep the watchers from being current.
  Two runs of c44954ff showed the same, with 6.2 and 9.0 s, and their transfers waited 6 to 8 s for the disk. So it is no new rule's doing.

## The crowd of readers

`--scene crowd --data 2GB --steady 8s`, on the same cores. Every run passed, and the generator's 8 cores were full.

| | Release 6 | New |
|---|---|---|
| Longest read | 311 > 307, 342 > 308, 313 > 325 | 333 > 402, 316 > 325, 355 > 325 |
| The bystander's longest | 45 > 110, 38 > 115, 29 > 107 | 43 > 153, 76 > 128, 49 > 135 |
| Catch-up, s | 3.54, 3.25, 3.42 | 4.28, 3.89, 5.33 |
| Memory, MB | 1,100 > 1,300, 1,000 > 1,600, 1,100 > 1,400 | 544 > 596, 518 > 592, 516 > 577 |

The new build has half the memory, and is a little slower in the other three.

Five more runs of 4e7a6dd7 alone, on another quiet machine with seeds 92301 to 92305, all passed. Their longest reads took 202, 262, 277, 339 and 309 ms, and the bystander's 114, 81, 83, 97 and 111.

## The direct fleet with its whole crowd

`--scene direct --machines 250000 --workers 12 --load-cpus 0-11 --server-cpus 12-31`. No run was void.

| | Release 6 | New, with 64 KiB of room for a connection |
|---|---|---|
| Held | The third | **None.** Only the reads' gate failed: 1.32, 1.73 and 1.15% were late |
| Read p99 | 14.6 > 62.5, 14.1 > 53.2, 15.1 > 50.2 | 14.3 > 53.2, 14.6 > 58.4, 13.3 > 52.2 |
| Write p99 from the return on | 84, 78, 76 | 82, 90, 74 |
| Dials that timed out | 3,092, 155, 0 | 2,430, 0, 0 |
| A connection is made, p50 | 885, 836, 803 | 868, 418, 557 |
| Catch-up, s | 11.4, 9.39, 9.05 | 10.4, 9.16, 8.74 |
| The victim's watchers were current after | 2,020, 3,220, 447 | 545, 452, 660 |
| Memory, GB | 2.7 > 3.2, 2.9 > 2.9, 2.7 > 2.8 | 2.1 > 2.3, 2.1 > 2.2, 2.2 > 2.2 |
| CPU for a request, µs | 86, 84, 89 | 90, 90, 86 |

c1f5a682 raised that room to 96 KiB just afterwards. Its [one run](../decisions/load/fixed-rules-for-the-heap.md#deleting-too-much) was held, with 46 ms and 2.8 GB. One at half the size, on 10 and 6 cores of a shared machine, missed with 55 ms, though no healthy replica collected during its crowd.

## The proxied fleet and Kubernetes

These ran later on another such machine, with 5172d65f, seeds 92201 to 92203 and the standard cores. All twelve runs were held, with no wrong answer. The host kept the first pair waiting for 30 and 37 core-seconds, and the others for 2 to 5.

| `--scene proxied --machines 250000` | Release 6 | New |
|---|---|---|
| Read p99 | 21.0 > 30.7, 18.4 > 30.2, 17.4 > 29.7 | 18.4 > 33.8, 18.4 > 32.8, 17.9 > 27.6 |
| Write p99 | 44.0 > 52.2, 88.1 > 46.1, 30.2 > 52.2 | 32.3 > 49.2, 52.2 > 49.2, 31.7 > 47.1 |
| Watch delay p99 from the return on | 590, 590, 590 | 606, 606, 590 |
| Catch-up, s | 6.84, 5.72, 6.82 | 6.77, 6.33, 6.66 |
| Memory, MB | 1,100 > 1,100, 1,400 > 1,100, 1,200 > 1,100 | 669 > 763, 671 > 754, 675 > 762 |
| CPU for a request, µs | 143, 138, 136 | 155, 152, 151 |

| `--scene kubernetes --machines 160000` | Release 6 | New |
|---|---|---|
| Read p99 | 10.5 > 16.9, 14.6 > 13.8, 13.8 > 13.6 | 11.5 > 14.3, 9.73 > 16.9, 16.4 > 13.1 |
| Write p99 | 60.4 > 79.9, 96.3 > 39.9, 77.8 > 33.8 | 60.4 > 36.9, 28.7 > 79.9, 172 > 32.8 |
| Watch delay p99 from the return on | 156, 393, 385 | 418, 184, 385 |
| Catch-up, s | 14.0, 4.65, 4.62 | 5.11, 9.59, 5.22 |
| Memory, MB | 440 > 730, 445 > 532, 438 > 482 | 409 > 627, 440 > 652, 437 > 646 |
| CPU for a request, µs | 254, 255, 254 | 299, 301, 292 |

**A request takes a tenth more CPU in the proxied fleet, and a sixth more in Kubernetes.** The later start of the wide pace is the likely cause, since these servers are about half busy. It was not timed alone here, nor at a size that fills the cores.

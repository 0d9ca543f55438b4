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

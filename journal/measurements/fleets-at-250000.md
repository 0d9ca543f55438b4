# The three fleets at 250,000 machines, beside release 5

**Status:** current.

Release 5 (S) and 4b3df21e (C) took turns under the later build's generator, through a swap under real conditions, with encrypted values and seeds 90411 to 90413.
The machine was virtual and ran nothing else: 32 AMD EPYC cores, 24 for the replicas and 8 for the load, and one disk. `dd` first wrote 20 GB to memory.

- Release 5 ran with `--give-up`, and each of its runs ended before the fault. The host took 3.5 to 8.4 cores from S1.
- `a > b` is the steady figure, and then the one from the replica's return on. A percentage is the share that was late or refused.
- The plan was to try Kubernetes at 200,000 after a miss. A mistake in the script kept it at 250,000, so no smaller size was measured.
- Later commits are untimed: a rule that takes a flood's credit away, a fix in `btree.Window`, and one that keeps a stalled relay from shortening round trips.

## Direct

| | S1 | C1 | S2 | C2 | S3 | C3 |
|---|---|---|---|---|---|---|
| Machines | 250,000 | 250,000 | 250,000 | 250,000 | 250,000 | 250,000 |
| Verdict | NOT HELD | held | NOT HELD | held | NOT HELD | held |
| Wrong answers | 0 | 0 | 0 | 0 | 0 | 0 |
| File, GB | 1.7 | 1.8 | 1.7 | 1.8 | 1.7 | 1.9 |
| Steady read p50, ms | 2.75 s | 8.70 | 8.06 | 9.98 | 11.0 | 9.47 |
| Steady write p50, ms | 3.08 s | 15.9 | 14.6 | 19.5 | 19.5 | 17.9 |
| Read p99, ms | 3.34 s | 20.5 > 42.0 | 60.4 | 24.6 > 49.2 | 86.0 | 23.0 > 48.1 |
| Write p99, ms | 4.19 s | 31.7 > 62.5 | 71.7 | 45.1 > 86.0 | 328 | 41.0 > 71.7 |
| Longest read, ms | 3.54 s | 41.4 > 140 | 203 | 57.5 > 214 | 255 | 54.2 > 208 |
| Late-read seconds (start: steady; candidate: swap) | 7.2041 | 0.0962 | 0.1380 | 0.1684 | 0.5112 | 0.1623 |
| Worst one-second read p99, ms | - | 77.8 | - | 143 | - | 135 |
| Away, s | - | 7.62 | - | 7.67 | - | 7.59 |
| Catch-up, s | - | 15.9 | - | 13.7 | - | 13.6 |
| Watchers current, s | - | 7.45 | - | 9.90 | - | 8.80 |
| Memory, GB | 1.2 | 2.6 > 2.8 | 1.2 | 2.7 > 3.0 | 1.3 | 2.8 > 3.1 |
| Victim's memory, GB | 1.1 | 2.3 > 2.5 | 1.2 | 2.7 > 2.9 | 1.1 | 2.3 > 3.1 |
| µs a request | 140 | 98 | 131 | 105 | 135 | 106 |
| Disk, MB/s | 22 | 29 | 37 | 29 | 35 | 30 |
| Cores | 14.5 | 13.3 > 16.1 | 17.7 | 14.3 > 16.2 | 18.4 | 14.4 > 16.5 |
| Relay cores | 0.8 | 0.9 | 1.1 | 0.9 | 1.0 | 0.9 |
| Generator cores | 5.9 | 5.7 | 5.7 | 5.9 | 6.2 | 5.9 |
| Generator late p99, ms | 3.57 s | 6.85 > 9.60 | 9.09 | 8.83 > 13.2 | 11.1 | 7.30 > 13.4 |
| Failed gates | longest read 3.54 s; steady read 3.34 s, write 4.19 s, watch 4.33 s, broadcast 4.85 s (each 100.00%); 3,496 writes refused | none | steady read (1.38%) | none | steady read (5.11%), write (1.92%) | none |
| Warnings | 8.4 stolen; relay 10.5 ms late; generator fell behind | crowd thinned, 4.46 s late; generator fell behind | none | crowd thinned, 5.64 s late; generator fell behind | 0.6 stolen | crowd thinned, 6.16 s late; generator fell behind |

## Proxied

| | S1 | C1 | S2 | C2 | S3 | C3 |
|---|---|---|---|---|---|---|
| Machines | 250,000 | 250,000 | 250,000 | 250,000 | 250,000 | 250,000 |
| Verdict | NOT HELD | held | NOT HELD | held | NOT HELD | held |
| Wrong answers | 0 | 0 | 0 | 0 | 0 | 0 |
| File, GB | 2.9 | 3.0 | 3.0 | 3.0 | 2.9 | 3.0 |
| Steady read p50, ms | 17.9 | 7.94 | 7.30 | 8.45 | 9.73 | 6.91 |
| Steady write p50, ms | 43.0 | 22.0 | 15.4 | 25.1 | 19.5 | 18.4 |
| Read p99, ms | 96.3 | 19.5 > 39.9 | 51.2 | 23.0 > 34.8 | 71.7 | 16.9 > 33.8 |
| Write p99, ms | 557 | 38.9 > 52.2 | 59.4 | 46.1 > 113 | 73.7 | 32.8 > 56.3 |
| Longest read, ms | 229 | 69.0 > 103 | 222 | 107 > 128 | 237 | 71.6 > 132 |
| Late-read seconds (start: steady; candidate: swap) | 0.9413 | 0.0574 | 0.1017 | 0.0175 | 0.2453 | 0.0234 |
| Worst one-second read p99, ms | - | 69.6 | - | 54.3 | - | 57.3 |
| Away, s | - | 7.92 | - | 7.92 | - | 7.92 |
| Catch-up, s | - | 6.17 | - | 6.94 | - | 6.15 |
| Watchers current, s | - | 1.18 | - | 1.44 | - | 1.19 |
| Memory | 666 MB | 1.2 > 1.2 GB | 632 MB | 1.2 > 1.2 GB | 627 MB | 1.2 > 1.1 GB |
| Victim's memory | 632 MB | 1.1 > 1.2 GB | 631 MB | 1.1 > 1.2 GB | 602 MB | 1.1 > 1.1 GB |
| µs a request | 192 | 158 | 199 | 163 | 207 | 147 |
| Disk, MB/s | 65 | 57 | 68 | 59 | 65 | 58 |
| Cores | 17.2 | 14.1 > 14.4 | 17.9 | 14.6 > 15.0 | 18.6 | 13.2 > 14.3 |
| Relay cores | 1.0 | 1.0 | 1.2 | 1.0 | 1.2 | 0.9 |
| Generator cores | 5.4 | 4.9 | 5.6 | 5.1 | 5.8 | 4.8 |
| Generator late p99, ms | 36.4 | 9.60 > 12.7 | 8.45 | 11.3 > 13.8 | 10.8 | 9.22 > 12.4 |
| Failed gates | steady read (9.41%), write (14.70%) | none | steady read (1.02%) | none | steady read (2.45%) | none |
| Warnings | 4.4 stolen; relay 2.56 ms late; generator fell behind | none | none | none | none | none |

## Kubernetes

| | S1 | C1 | S2 | C2 | S3 | C3 |
|---|---|---|---|---|---|---|
| Machines | 250,000 | 250,000 | 250,000 | 250,000 | 250,000 | 250,000 |
| Verdict | NOT HELD | NOT HELD | NOT HELD | NOT HELD | NOT HELD | NOT HELD |
| Wrong answers | 0 | 0 | 0 | 0 | 0 | 0 |
| File, GB | 4.6 | 7.0 | 4.6 | 5.8 | 4.5 | 5.7 |
| Steady read p50, ms | 10.2 | 6.78 | 5.50 | 6.78 | 5.76 | 6.27 |
| Steady write p50, ms | 29.2 | 24.6 | 38.9 | 24.6 | 57.3 | 21.5 |
| Read p99, ms | 62.5 | 21.5 > 69.6 | 24.6 | 20.5 > 57.3 | 32.8 | 18.9 > 48.1 |
| Write p99, ms | 180 | 54.3 > 1.97 s | 426 | 52.2 > 1.31 s | 3.34 s | 61.4 > 754 |
| Longest read, ms | 126 | 87.9 > 143 | 53.8 | 37.5 > 131 | 118 | 37.7 > 88.0 |
| Late-read seconds (start: steady; candidate: swap) | 0.2109 | 1.6689 | 0.0005 | 0.2480 | 0.0413 | 0.1310 |
| Worst one-second read p99, ms | - | 111 | - | 109 | - | 69.6 |
| Catch-up, s | - | never (limit 40 s) | - | 12.5 | - | 9.84 |
| Watchers current, s | - | 44.4 | - | 5.39 | - | 4.33 |
| Memory, MB | 527 | 527 > 2.0 GB | 548 | 501 > 976 | 542 | 544 > 854 |
| Victim's memory, MB | 472 | 459 > 1.5 GB | 548 | 476 > 625 | 542 | 448 > 426 |
| µs a request | 247 | 197 | 227 | 197 | 233 | 190 |
| Disk, MB/s | 115 | 109 | 112 | 108 | 106 | 111 |
| Cores | 16.0 | 12.7 > 13.4 | 14.6 | 12.8 > 14.5 | 14.4 | 12.3 > 13.5 |
| Relay cores | 1.2 | 1.1 | 1.2 | 1.1 | 1.2 | 1.0 |
| Generator cores | 3.8 | 3.1 | 3.4 | 3.3 | 3.4 | 3.1 |
| Generator late p99, ms | 5.70 | 2.91 > 3.30 | 3.04 | 2.88 > 3.30 | 3.26 | 2.40 > 2.91 |
| Failed gates | steady read (2.11%) | fault: read (3.69%), write (67.31%), watch 1.97 s (41.70%); the replica catches up: never | steady write (2.48%) | fault: read (1.41%), write (20.41%), watch 1.64 s (8.61%) | steady write (20.15%), watch 3.34 s (10.67%); 19,383 writes refused | fault: write (13.95%), watch 1.25 s (1.46%) |
| Warnings | 3.5 stolen; relay 1.92 ms late | none | none | 0.6 stolen | none | none |

No watch was cancelled in any of the 18 runs.

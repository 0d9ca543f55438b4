# The three fleets at 250,000 machines, again

**Status:** current.

34ae679c (C) ran through a swap under real conditions, with a minute of history and seeds 71521 to 71523. ae797b5d (S) took a few turns under the later build's generator.
The machine was virtual and ran nothing else: 32 AMD EPYC cores, 24 for the replicas and 8 for the load, and one disk. `dd` first wrote 20 GB to memory.

**The direct and proxied fleets were held at 250,000. The Kubernetes fleet was not, with either kind of values.** With encrypted ones it was held once at 160,000, and missed once at 200,000. No smaller size was tried with real ones.

- `a > b` is the steady figure, and then the one from the replica's return on. A percentage is the share that was late or refused.
- S did not play the Kubernetes fleet. [The earlier runs](fleets-at-250000.md) have nearly that build.
- A second run of the proxied fleet on C was stopped for lack of time, before its traffic began.

## Direct and proxied, with encrypted values

| | Direct S1 | C1 | S2 | C2 | C3 | Proxied S1 | C1 |
|---|---|---|---|---|---|---|---|
| Machines | 250,000 | 250,000 | 250,000 | 250,000 | 250,000 | 250,000 | 250,000 |
| Verdict | held | held | held | held | held | held | held |
| Wrong answers | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| File, GB | 1.9 | 1.9 | 1.9 | 1.9 | 1.9 | 3.5 | 3.5 |
| Steady read p50, ms | 9.47 | 8.45 | 8.96 | 8.06 | 7.94 | 7.30 | 7.17 |
| Steady write p50, ms | 17.9 | 15.4 | 16.9 | 15.1 | 15.9 | 20.0 | 20.5 |
| Read p99, ms | 20.5 > 37.9 | 16.4 > 36.9 | 18.9 > 34.8 | 16.9 > 29.7 | 15.6 > 31.7 | 19.5 > 31.2 | 20.0 > 30.2 |
| Write p99, ms | 34.8 > 60.4 | 25.6 > 54.3 | 34.8 > 55.3 | 27.6 > 46.1 | 26.1 > 48.1 | 98.3 > 50.2 | 48.1 > 47.1 |
| Watch delay p99 after the return, ms | 92.2 | 139 | 135 | 71.7 | 197 | 524 | 606 |
| Longest read, ms | 67.5 > 87.3 | 32.9 > 109 | 45.1 > 68.2 | 36.3 > 144 | 28.5 > 92.5 | 47.8 > 142 | 57.2 > 75.9 |
| Late-read seconds | 0.0375 | 0.0641 | 0.0114 | 0.0228 | 0.0357 | 0.0108 | 0.0044 |
| Worst one-second read p99, ms | 61.4 | 69.6 | 49.2 | 100 | 67.6 | 51.2 | 45.1 |
| Away, s | 7.63 | 7.62 | 7.62 | 7.61 | 7.61 | 7.92 | 7.91 |
| Catch-up, s | 12.8 | 11.7 | 12.9 | 12.0 | 11.2 | 7.34 | 7.04 |
| Watchers current, s | 0.43 | 5.73 | 3.25 | 1.09 | 4.02 | 1.14 | 1.16 |
| Memory, GB | 2.6 > 3.1 | 2.7 > 3.0 | 2.8 > 3.1 | 2.5 > 2.8 | 2.6 > 2.9 | 1.1 > 1.1 | 1.3 > 1.0 |
| Victim's memory, GB | 2.4 > 3.1 | 2.6 > 2.9 | 2.3 > 3.1 | 2.3 > 2.6 | 2.6 > 2.9 | 1.1 > 1.0 | 1.3 > 1.0 |
| µs a request | 100 | 93 | 97 | 91 | 90 | 146 | 145 |
| Disk, MB/s | 22 | 23 | 24 | 24 | 23 | 60 | 60 |
| Cores | 13.6 > 16.0 | 12.6 > 15.6 | 13.2 > 16.0 | 12.4 > 15.6 | 12.2 > 15.3 | 13.1 > 14.7 | 13.0 > 14.7 |
| Relay cores | 0.9 | 0.9 | 0.9 | 0.9 | 1.0 | 1.0 | 1.0 |
| Generator cores | 5.6 | 5.7 | 5.6 | 5.7 | 5.4 | 4.8 | 4.9 |
| Generator late p99, ms | 7.55 > 8.45 | 5.89 > 8.83 | 6.53 > 8.83 | 6.14 > 9.09 | 5.63 > 7.94 | 11.0 > 12.2 | 10.9 > 12.8 |
| The crowd was thinned: dialled late by, s | 3.93 | 3.87 | 4.33 | 4.19 | 3.67 | | |

Every direct run also warned that the generator fell behind. There C takes 6 to 7% less CPU for a request, and its victim's memory rises by 12 or 13%, against 29 and 35%.
Its longest read and late-read seconds after the return were worse than S's in both pairs.

## Kubernetes, on C

| | Encrypted 1 | 2 | 3 | Real 1 | 2 | 3 |
|---|---|---|---|---|---|---|
| Machines | 250,000 | 200,000 | 160,000 | 250,000 | 250,000 | 250,000 |
| Verdict | NOT HELD | NOT HELD | held | NOT HELD | NOT HELD | NOT HELD |
| Wrong answers | 0 | 0 | 0 | 0 | 0 | 0 |
| File, GB | 6.9 | 5.1 | 4.1 | 2.6 | 2.6 | 2.6 |
| Steady read p50, ms | 12.0 | 5.25 | 4.86 | 6.78 | 6.40 | 6.66 |
| Steady write p50, ms | 94.2 | 16.1 | 13.1 | 23.6 | 21.5 | 22.5 |
| Read p99, ms | 54.3 > 54.3 | 14.6 > 30.2 | 9.73 > 17.9 | 18.9 > 37.9 | 17.9 > 36.9 | 17.9 > 30.2 |
| Write p99, ms | 377 > 688 | 39.9 > 557 | 26.6 > 104 | 45.1 > 84.0 | 43.0 > 88.1 | 45.1 > 61.4 |
| Watch delay p99 after the return, s | 0.77 | 0.61 | 0.28 | 1.61 | 1.51 | 1.57 |
| Longest read, ms | 107 > 158 | 84.3 > 70.7 | 22.5 > 49.8 | 38.0 > 81.3 | 37.0 > 90.0 | 43.9 > 89.3 |
| Late-read seconds | 0.4939 | 0.0444 | 0 | 0.0428 | 0.0491 | 0.0149 |
| Worst one-second read p99, ms | 92.2 | 60.4 | 36.9 | 63.5 | 63.5 | 47.1 |
| Away, s | 6.49 | 6.53 | 6.51 | 6.49 | 6.49 | 6.47 |
| Catch-up, s | 37.2 | 17.0 | 10.3 | 6.10 | 5.89 | 6.57 |
| Watchers current, s | 25.1 | 12.1 | 0.93 | 2.92 | 2.41 | 2.42 |
| Memory, MB | 719 > 1.2 GB | 511 > 663 | 440 > 510 | 449 > 499 | 435 > 510 | 440 > 521 |
| Victim's memory, MB | 703 > 1.2 GB | 395 > 450 | 396 > 407 | 449 > 448 | 435 > 440 | 409 > 392 |
| µs a request | 217 | 218 | 256 | 215 | 209 | 212 |
| Disk, MB/s | 104 | 86 | 71 | 35 | 34 | 32 |
| Cores | 14.1 > 14.1 | 11.3 > 11.8 | 10.6 > 10.9 | 13.9 > 15.9 | 13.5 > 15.7 | 13.7 > 15.9 |
| Relay cores | 1.1 | 1.1 | 1.1 | 0.9 | 0.9 | 0.9 |
| Generator cores | 3.8 | 3.4 | 3.1 | 3.7 | 3.6 | 3.7 |
| Generator late p99, ms | 7.87 > 2.66 | 1.81 > 2.06 | 1.50 > 1.92 | 2.50 > 2.91 | 2.24 > 2.53 | 2.46 > 2.69 |
| Failed gates | steady read (1.29%), write (23.21%); fault: read (1.17%), write (19.46%) | fault: write (5.30%) | none | fault: watch (2.84%) | fault: watch (2.60%) | fault: watch (2.46%) |
| Warnings | 1.0 stolen; relay 1.63 ms late | none | none | none | none | none |

No watch was cancelled in any run. A slow catch-up lengthens the window that the gates judge, which helped watch delay pass in the first two runs.

**With real values, [the work on one large backlog](../decisions/watches/one-large-backlog.md) shows no gain.** Watch delay was 1.44 and 1.74 s in [two earlier runs](../decisions/writes/differences.md#figures), and is 1.51 to 1.61 s here. The cause was not traced.

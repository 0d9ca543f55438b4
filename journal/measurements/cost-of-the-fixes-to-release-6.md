# What the first fixes after release 6 cost

**Status:** current, for 1a994a6d.

The proxied fleet of 250,000 machines through a swap, with seed 91001. Release 6 and 1a994a6d took turns on one machine that ran nothing else, though its host was busy. No answer was wrong.

| | Release 6, three runs | 1a994a6d, three runs |
|---|---|---|
| Held | Two | Two |
| Steady read p99, ms | 23.0, 21.5, 19.5 | 23.6, 15.1, 29.2 |
| Read p99 in the swap, ms | 46.1, 45.1, 94.2 | 44.0, 29.7, 53.2 |
| Write p99 in the swap, ms | 81.9, 71.7, 213 | 75.8, 49.2, 156 |
| Watch delay p99, ms | 344, 786, 1,150 | 672, 623, 737 |
| Catch-up, s | 15.6, 8.01, 9.70 | 7.75, 6.37, 9.14 |
| Processor time of the whole run, s | 1,811, 1,525, 1,452 | 1,513, 1,356, 1,494 |
| Time that its cores waited for the host, s | 108, 60, 100 | 63, 6, 143 |

The runs differ more among themselves than between the builds, so this shows neither a cost nor a gain. The other fleets and the swap of 8 GB were not timed.

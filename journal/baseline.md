# The baseline, and how far the final code moved from it

The baseline is commit f0c38e8, which served clients with stock grpc-go. One build of the benchmark drove all the
servers of a table. [docs/performance.md](../docs/performance.md) has the machine, the commands and every run.
"Wait" is how long the 32 virtual cores together waited for their host.

## A quarter of the Tidewater rates, stock clientv3

The baseline ran once. The others ran three times, alternately: median (range).

| | etcd 3.7.4 | Baseline | 4861fc3 |
|---|---|---|---|
| Runs with every gate passed | 0 of 3 | 1 of 1 | 2 of 3 |
| Late-read seconds | 3.1 (2.9-5.9) | 0.34 | 0 (0-0.34) |
| Longest read | 5.95 s (5.68-5.99) | 451 ms | 41 ms (28-777) |
| Catch-up | 8.8 s (8.6-19.8) | 2.7 s | 3.3 s (2.9-7.8) |
| Steady read p99 | 41 ms (36-96) | 15 ms | 9.0 ms (8.5-11.5) |
| Steady write p50 | 7.2 ms (5.3-14.1) | 4.4 ms | 8.2 ms (7.7-9.0) |
| Steady write p99 | 34 ms (29-84) | 23 ms | 19 ms (17-22) |
| CPU for a request | 810 µs (806-827) | 801 µs | 345 µs (316-366) |
| Anonymous memory | 1.8 GB | 718 MB | 225 MB (222-228) |
| Wait | 2-177 s | 19 s | 1-14 s |

The baseline already swapped far better than etcd, but spent as much CPU. The later work cut CPU to 43% and memory
to 31% of the baseline's. It did not shorten the catch-up, and the median write takes nearly twice as long. On the one
seed that both ran, with similar waits, their late-read seconds were the same: 0.34.

## The full rates, lean client

| | Baseline, one run | c88681f, three runs |
|---|---|---|
| Requests answered each second, of 70,000 | 12,487 | All |
| Steady read p99 | 9.96 s | 12.5-14.3 ms |
| Cores busy | 21.5 | 10.7-11.2 |
| Anonymous memory | 2.8 GB, then 5.4 GB | 355-388 MB, then 468-614 MB |
| Late-read seconds | None: it collapsed before the swap, and the run broke off | 0.0007, 0.079, 0.127 |
| Wait | 70 s | 5-31 s |

etcd also collapsed before the swap at these rates, in one run with a wait of 137 s: every read and write failed.

Three runs of the baseline were planned at each load, and time allowed one.

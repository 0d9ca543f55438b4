# What the fixes since f7ed10af cost

f7ed10af and 3840cd63 ran in turn, three times each, on a quiet machine of 32 cores. Each used its own load generator.

```sh
./swapline bench --dir . --server-cpus 8-31 --load-cpus 0-7 --steady 5s --seed 45131
```

That is 70,000 requests a second on five replicas, through a swap of 1.2 GB. Every run passed its gates, with no wrong answer among 1.7 million.

| Figure | f7ed10af | 3840cd63 |
|---|---|---|
| Steady write p50, ms | 3.90, 3.58, 3.58 | 5.25, 4.61, 4.61 |
| Steady write p99, ms | 13.1, 7.17, 7.30 | 11.8, 9.47, 8.96 |
| Write p99 from the replica's return, ms | 11.8, 10.2, 12.8 | 14.1, 13.1, 12.8 |
| Steady linearizable read p50, ms | 2.11, 1.98, 1.95 | 2.18, 1.98, 2.02 |
| Longest read from the return, ms | 36, 28, 29 | 39, 47, 28 |
| Catch-up, s | 1.07, 1.17, 1.11 | 1.14, 1.06, 1.00 |
| CPU a request, µs | 159, 153, 156 | 156, 149, 148 |

A write takes about 1 ms longer. That is probably [the log's second sync](../bugs/unnoticed-damage/unmarked-batch-is-lost-unnoticed.md), which was not measured alone, and has since been undone.
The other figures' ranges overlap. The three fleets were not run, and their disk was the limit before, so they may hold fewer machines.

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

## With the mark synced beside the next batch

f7ed10af and c54a7f96 ran in turn in the same way, and then with `--catch-up 30s --scene kubernetes --seed 45104`. Every run passed its gates, with no wrong answer.

| The brief's load | f7ed10af | c54a7f96 |
|---|---|---|
| Steady write p99, ms | 14.8, 7.42, 6.66 | 7.94, 8.06, 7.42 |
| Write p99 from the return, ms | 9.22, 8.06, 8.45 | 10.2, 9.98, 9.98 |
| Longest read from the return, ms | 26, 28, 44 | 25, 28, 38 |
| Catch-up, s | 0.97, 0.99, 1.07 | 0.89, 0.94, 0.96 |
| The device's writes a second | 9,765, 10,148, 10,214 | 14,071, 14,274, 14,145 |

| Kubernetes, 250,000 machines | f7ed10af | c54a7f96 |
|---|---|---|
| Held | 3 of 3 | 3 of 3 |
| Steady write p99, ms | 67.6, 15.4, 22.5 | 22.5, 26.1, 17.4 |
| Write p99 from the return, ms | 113, 31.7, 26.1 | 39.9, 38.9, 36.9 |
| Catch-up, s | 10.5, 4.68, 4.60 | 5.32, 4.77, 4.81 |

In f7ed10af's first run of each load, the host kept its processors waiting longest. By the other two, writes in a swap are a fifth to a third slower at p99, and the device takes 40% more writes under the brief's load.
The fixes were not timed apart. The proxied and direct fleets were not run, and nor was a migration with users, whose writes now take more commits on etcd.

## With the samples of recent writes, the log's scrub and the line of keep-alives

f7ed10af and ee07c37f ran in turn in the same two ways. No run had a wrong answer or lost a lease.

| The brief's load | f7ed10af | ee07c37f |
|---|---|---|
| Steady write p99, ms | 12.3, 6.91, 7.30 | 8.45, 8.96, 10.8 |
| Write p99 from the return, ms | 10.2, 7.94, 8.70 | 10.5, 9.73, 10.5 |
| Longest read from the return, ms | 33, 33, 25 | 45, 37, 24 |
| Catch-up, s | 0.90, 0.89, 0.95 | 0.96, 0.95, 0.98 |
| CPU a request, µs | 148, 145, 141 | 139, 140, 137 |

| Kubernetes, 250,000 machines | f7ed10af | ee07c37f |
|---|---|---|
| Held | Yes, no, no | Yes, no, yes |
| Steady write p99, ms | 37.9, 12.3, 65.5 | 21.5, 100, 20.5 |
| Write p99 from the return, ms | 109, 39.9, 639 | 35.8, 180, 143 |
| Catch-up, s | 7.31, 10.3, 27.9 | 4.47, 13.4, 7.65 |

Both builds varied far more than before, for a cause that is not known, so these runs of the fleet show no difference. In ee07c37f's miss, events were 5 s late before the swap too.

## The direct fleet

f7ed10af and 548362dd ran in turn with `--catch-up 30s --scene direct --seed 45104`. No run had a wrong answer.

| Direct, 250,000 machines | f7ed10af | 548362dd |
|---|---|---|
| Held | 0 of 3 | 0 of 3 |
| Read p99 from the return, ms | 410, 233, 225 | 721, 180, 96 |
| Write p99 from the return, ms | 983, 754, 541 | 1,540, 201, 111 |
| Longest read from the return, ms | 892, 457, 449 | 1,160, 316, 222 |
| Catch-up, s | 12.0, 7.14, 5.96 | 17.4, 6.82, 3.61 |
| Processor seconds that the host kept waiting | 259, 118, 8 | 164, 28, 4 |

The host grew quieter from run to run, so these show no difference. The proxied fleet and all later fixes were not timed.

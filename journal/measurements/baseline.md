# The baseline, and how far the final code moved from it

**Status:** replaced by [runs of later builds](toward-250000.md), where those measured the same thing.

The baseline is commit f0c38e8, which served clients with stock grpc-go. "Final" is e57814f, whose benchmark
drove all the servers. They took turns, three runs each, on seeds not used before.
[The first release's page](first-release-figures.md) has the machine and the commands; for the baseline, add
`--server "PATH/swapline serve"`. "Wait" is how long the 32 virtual cores together waited for their host.

## A quarter of the Tidewater rates, stock clientv3

The baseline's cells list seeds 20021, 20022 and 20023. The others are medians.

| | etcd 3.7.4 | Baseline | Final |
|---|---|---|---|
| Runs with every gate passed | 0 of 3 | Yes, no, yes | 3 of 3 |
| Late-read seconds | 3.3 | 0.0001, 0.66, 0.066 | 0 |
| Longest read | 5.56 s | 109, 645, 189 ms | 39 ms |
| Catch-up | 9.3 s | 2.6, 2.9, 2.5 s | 1.9 s |
| Watch delay p99 from the return on | 3.7 s | 2.4, 2.7, 2.2 s | 36 ms |
| Steady read p99 | 38 ms | 16, 25, 15 ms | 5.6 ms |
| Steady write p50 | 5.8 ms | 5.0, 4.4, 3.9 ms | 7.6 ms |
| Steady write p99 | 31 ms | 22, 38, 20 ms | 13 ms |
| Steady keep-alive p50 | 2.0 ms | 5.8, 4.7, 4.0 ms | 18 ms |
| CPU for a request | 808 µs | 799, 816, 771 µs | 224 µs |
| Anonymous memory | 1.74 GB | 734, 720, 728 MB | 308 MB |
| Wait | 15-29 s | 41, 50, 1 s | 0.5-36 s |

The baseline already swapped far better than etcd, but spent as much CPU. The later work cut CPU to 28% of the
baseline's, memory to 42% and the catch-up to 74%. The price is the median: a write takes 1.7 times as long and a
keep-alive nearly four times, since both wait to [share wake-ups](../decisions/load/wake-ups.md). The baseline's failed run had the longest
wait for the host.

## The full rates, lean client

The baseline ran with `--steady 10s --catch-up 20s` and was given 120 s. The final code ran with `--steady 30s`.

| | Baseline, seed 20001 | Seed 20002 | Seed 20003 | Final, all three |
|---|---|---|---|---|
| Outcome | Stopped in its closing checks, with no report | Collapsed before the swap, with an election | Collapsed in the swap | Every gate passed |
| Steady requests answered each second, of 70,000 | | 8,061 | All | All |
| Steady read p99 | | 9.96 s | 352 ms | 7.8-9.0 ms |
| Steady cores busy | | 21.8 | 22.0 | 8.1-8.7 |
| Anonymous memory, steady and later | | 3.2 and 4.0 GB | 1.0 and 1.9 GB | 321-342 MB |
| Late-read seconds | | 13.0 until it broke off | 18.6 | At most 0.0001 |
| Catch-up | Not in 20 s | | Not in 20 s | 3.2-3.5 s |
| Wait | 22 s | 65 s | 9 s | 4-8 s |

No run with a report had a wrong answer. etcd was not run at these rates again: in its one earlier run, with a wait of
137 s, every read and write failed before the swap.

## Again at e860e9f

A quarter of the rates with clientv3, in turns with etcd, on seeds 40021-40023. Every gate passed for both.

| | Baseline | e860e9f, medians |
|---|---|---|
| Late-read seconds | 0.0001, 0.12, 0.001 | 0.0001 |
| Longest read in the swap | 53, 338, 57 ms | 54 ms |
| Catch-up | 2.5, 2.5, 2.6 s | 1.8 s |
| Steady read p99 | 20, 13, 12 ms | 5.3 ms |
| Steady write p50 and p99 | 4.5, 4.0, 4.0 ms and 28, 17, 17 ms | 7.4 and 14 ms |
| CPU for a request | 779, 784, 765 µs | 220 µs |
| Anonymous memory | 751, 737, 746 MB | 309 MB |
| Wait | 59, 2, 1 s | Under 1 s |

## And at f608fd3

Two small fixes later, on seeds 50021-50023 and another machine of the same kind. Waits were up to 44 s for the baseline and etcd, and under 5 s for f608fd3.

| | etcd 3.7.4 | Baseline | f608fd3 |
|---|---|---|---|
| Every gate passed | No, no, no | No, yes, no | Yes, yes, yes |
| Late-read seconds | 3.1, 3.3, 3.4 | 0.40, 0.16, 0.42 | 0, 0, 0 |
| Longest read in the swap | 5.2, 5.8, 6.4 s | 545, 499, 849 ms | 34, 30, 41 ms |
| Catch-up | 8.9, 9.6, 9.4 s | 3.0, 2.7, 2.6 s | 2.0, 2.0, 1.9 s |
| CPU for a request | 833, 849, 802 µs | 800, 817, 804 µs | 248, 251, 213 µs |

## And at 1fe944d

Seeds 71021-71023, in turns with the baseline and etcd. The host was very busy in the third round, and more so for those two.
[The first release's figures](first-release-figures.md#beside-etcd) have the other columns.

| | Baseline |
|---|---|
| Every gate passed | Yes, yes, no |
| Late-read seconds | 0.34, 0.02, 1.8 |
| Longest read in the swap | 473, 205, 862 ms |
| Catch-up | 2.5, 2.8, 3.5 s |
| Steady read p99 | 22, 16, 250 ms |
| CPU for a request | 799, 810, 689 µs |
| Anonymous memory | 745, 737, 769 MB |

At the full load, `e860e9f` had taken 111-115 µs a request, and its longest reads in the swap were 26-30 ms. `1fe944d` took 118 µs on the quiet
host, and 45-47 ms. The two did not take turns, so this may be the machine.

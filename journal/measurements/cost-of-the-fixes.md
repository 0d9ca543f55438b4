# What the fixes since the second release cost

**Status:** replaced by [runs of later builds](toward-250000.md), where those measured the same thing.

The fixes that touch every write are a second sync for each batch of the log, a guess at each write's work, and a copy of each write that has a token. They were measured together, not one by one.

A quiet 32-core virtual machine ran 1a11b0e and 6eac017 in turn, three times each, with no wrong answer and every gate passed:

```sh
swapline bench --dir . --server-cpus 0-23 --load-cpus 24-31 --steady 12s    # and again with --tls --auth
```

Median (range).

| | 1a11b0e | 6eac017 | 1a11b0e, TLS and logins | 6eac017, TLS and logins |
|---|---|---|---|---|
| Steady write p50, ms | 5.9 (5.8-6.1) | 6.4 (6.3-6.7) | 6.7 (6.3-6.8) | 6.8 (6.5-6.9) |
| Steady write p99, ms | 10.8 (10.2-11.5) | 12.0 (11.0-12.3) | 13.8 (12.3-14.6) | 15.1 (11.8-18.4) |
| Write p99 in the swap, ms | 14.1 (12.5-14.8) | 16.9 (14.3-53.2) | 17.4 (13.6-20.5) | 18.4 (15.1-23.6) |
| Steady read p50, ms | 2.4 (2.3-2.6) | 2.4 (2.4-2.5) | 3.0 (2.8-3.1) | 2.8 (2.6-2.8) |
| Longest read in the swap, ms | 29 (24-45) | 29 (27-59) | 37 (35-46) | 33 (28-35) |
| Catch-up, s | 2.0 (1.8-2.1) | 2.0 (1.9-2.0) | 2.3 (2.2-2.5) | 2.2 (2.1-2.2) |
| CPU for a request, µs | 128 (121-137) | 130 (125-138) | 161 (155-165) | 153 (148-157) |

A write takes about half a millisecond longer. That disk syncs quickly: on a slower one the cost is one more of its syncs, which was not measured.
The one run with a write p99 of 53 ms in the swap is unexplained.

## Again, with nearly all of them

1a11b0e and 1936ee3 took turns, with `--steady 10s` and the seeds in [Performance](earlier-figures.md#the-full-load), which has the medians and ranges. The host took 3 to 17 s from each pair of runs. No answer was wrong.

| | 1936ee3, 1 GB | 1a11b0e, 1 GB | 1936ee3, 6 GB | 1a11b0e, 6 GB |
|---|---|---|---|---|
| Steady write p50, ms | 6.91, 6.27, 7.04 | 6.14, 5.89, 6.27 | 6.78, 6.66, 7.04 | 6.14, 6.02, 6.4 |
| Steady write p99, ms | 14.6, 11.5, 22.5 | 11.8, 11.5, 12.5 | 22, 14.6, 14.8 | 11.3, 13.8, 12.3 |
| Longest read in the swap, ms | 62.7, 31.6, 27.7 | 25.7, 30, 80.7 | 28.7, 43.7, 31 | 48.9, 42.9, 74.8 |

The median write now costs about 0.7 ms more. The steady write p99 was 22 ms in two runs of six, and never over 14 ms in 1a11b0e's. That was not traced.

## The second release beside the first

The manual gave these for 373a696 and 16c61bb.

| | 1 GB of values | The same, first release | 6 GB of values | The same, first release |
|---|---|---|---|---|
| File | 1.3 GB | 1.6 GB | 6.7 GB | 8.4 GB (8.2-8.4) |
| **Steady** | | | | |
| Read p50 | 2.6 ms (2.6-2.8) | 3.5 ms (3.4-3.8) | 2.8 ms (2.6-2.9) | 4.0 ms (3.6-4.3) |
| Read p99 | 6.4 ms (5.9-7.3) | 7.4 ms (7.3-8.2) | 6.5 ms (5.9-9.0) | 8.4 ms (7.5-11) |
| Write p50 | 6.3 ms (6.1-6.7) | 9.0 ms (8.7-9.5) | 6.4 ms (6.1-6.8) | 9.7 ms (9.0-10) |
| Write p99 | 15 ms (12-28) | 18 ms (18-19) | 13 ms (11-24) | 17 ms (16-23) |
| Keep-alive p50 | 7.7 ms (7.4-8.1) | 19 ms (19-20) | 7.8 ms (7.5-8.2) | 20 ms (19-22) |
| Keep-alive p99 | 16 ms (13-30) | 34 ms (33-35) | 15 ms (13-25) | 34 ms (32-38) |
| CPU for a request | 136 µs (135-148) | 114 µs (108-122) | 162 µs (152-172) | 134 µs (120-138) |
| Peak anonymous memory of a replica | 295 MB (292-301) | 311 MB (309-312) | 345 MB (338-348) | 313 MB (311-314) |
| Log syncs a second, a replica | 328 (325-329) | 201 (200-201) | 329 (327-330) | 202 (201-203) |
| Disk writes a second, all five | 147 MB (144-148) | 174 MB (174-176) | 152 MB (148-160) | 161 MB (160-163) |
| The same, in requests | 4,262 (4,230-4,517) | 3,531 (3,456-3,602) | 4,458 (4,311-4,508) | 3,097 (2,945-3,210) |
| **From the replica's return on** | | | | |
| Catch-up | 2.2 s (2.1-2.2) | 2.6 s (2.5-2.6) | 12.0 s (12.0-12.2) | 27.5 s (13.2-30.9) |
| Watchers current | 0.34 s (0.25-0.36) | 0.96 s (0.86-1.0) | 0.27 s (0.27-0.29) | 33.1 s (1.3-34.0) |
| Late-read seconds | 0.0001 (0-0.0011) | 0 | 0 (0-0.0002) | 0.004 (0-0.0154) |
| Longest read | 51 ms (32-64) | 34 ms (29-37) | 34 ms (32-53) | 67 ms (46-78) |
| Read p99 | 9.2 ms (8.1-9.7) | 9.0 ms (8.7-10.0) | 10 ms (10-11) | 20 ms (12-22) |
| Write p99 | 22 ms (15-23) | 28 ms (26-29) | 21 ms (19-22) | 377 ms (39-721) |
| Peak anonymous memory of a replica | 331 MB (312-335) | 312 MB (307-312) | 419 MB (414-432) | 369 MB (369-413) |

# What the fixes since the second release cost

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

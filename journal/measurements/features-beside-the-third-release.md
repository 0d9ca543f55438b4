# Each feature beside the third release and etcd

**Status:** current, for the builds that it names.

`swapline bench wide` had not been run since jobs and huge pages came in. Five replicas and the clients shared 12 cores of a busy VM, one run each.
A figure is the other's time over ours, so above 1 is a gain. A tenth is within the noise.

| Workload | 9055fe2 over eadf1a9 | 9055fe2 over 7ab8988 | etcd over 7ab8988 |
|---|---|---|---|
| writes | 1.4 | | 3.9 |
| compare-and-swap | 1.4 | | 2.6 |
| large-values | 0.9 | 0.9 | 1.4 |
| paged-lists | 1.1 | | 3.6 |
| past-reads | 0.9 | 1.1, 1.0, 1.0 on eight cores | 1.7 |
| range-deletes | **0.5** | 1.3, 1.4, 1.1 on eight cores | 1.3 |
| watch-replay | 0.9 | 1.1 | 3.7 |
| watch-resume | 1.4 | | 1.5 |
| lease-churn; lease-expiry | 1.1; 3.0 | | |
| compaction | 1.1 | | 14.9 |
| defragment | 0.8 | 1.2 | 5.8 |
| backup | 1.0 | | 1.6 |
| broadcast; reconnect; crowded-swap | | 1.0; 0.8; 0.9 | |

## Two gaps that were mended

**Range deletes.** 10,000 keys are just enough to be a [job](../decisions/writes/proposing-steps.md), which took about seven commits, with a rest after each step. The first round is now as much work as one entry may be,
later ones take 10 ms by the clock, and the first 50 ms have no rests. An earlier three runs of that change had 1.1, 0.7 and 0.9, so it is about level with one entry.

**Past reads** took 1.14 to 1.18 s on eight cores, against 0.77 to 0.80 s, with twice the p99. I suspected the lookups, but the reads took the same CPU in both builds.
The bulk load before them had set off the [merging of huge pages](../decisions/load/huge-pages.md), which was a fifth of the replicas' CPU meanwhile, and holds up page faults.
Merging now waits for two busy periods in a row, and takes a twentieth of the time. The reads then took 0.80 to 0.85 s, against 0.85 to 0.87. A lasting load gets its huge pages some seconds later; that cost was not timed.

## What takes over half of etcd's time

| Workload | Why |
|---|---|
| large-values | Each value is written twice by five replicas, so up to 2 GB go to one disk in about a second. The profile is flat: copies, checksums and the log's writes |
| past-reads | etcd's Go client takes 43% of all the CPU, and each of its 200 callers waits for a poll |
| range-deletes | One applier makes a record and an index entry for each key. With the job's commits that is 2.8 µs a key |
| backup | The client's SHA-256, on one goroutine, takes 0.17 s of 0.39, and the server's 0.12 s beside it |
| watch-resume | Not profiled. It takes 0.2 s |

Large values and reconnecting may still be a tenth and a quarter slower than in the third release. Neither was looked into.

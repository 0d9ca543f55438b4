# Scenes: ten kinds of trouble as flags of one benchmark

**Status:** current.

## The problem

The first version was tuned to the one load that `swapline bench` played. Outside it, 32 streamed scans took a swapping replica
from 300 MiB to 5.6 GiB, and default log settings on ordinary disks gave reads of 3 to 5 s. The benchmark showed neither.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| What a scene is | A program for each; a function that edits the options; a set of flag values | Flag values, supplied while the command line is parsed. A function cannot tell a flag that was given from its default. Programs would each need their own checks, and could not be mixed, as in `--scene crowd --mishap kill-leader` |
| Extra watches | A stream and a checker of their own; more of the broadcast's watch | The broadcast's watch became a watch on any one key, so resuming, compaction and the closing checks came with it |
| Streamed scans | Merge the pieces and use the scan's check; check each piece | Each piece, keeping only keys and revisions. Merging would hold 3.2 GB in the load generator |
| The outage under default log settings | Watch `swapline_log_first_index`; count writes | Count writes: a quarter more than the default log holds. etcd has no such metric, and both then get an outage of the same length |
| The memory limit | Make cgroups under the benchmark's own; have the user name a parent | A named parent. Version 2 gives no controller to the children of a cgroup that holds processes, and the benchmark's own belongs to whatever started it |
| Cold files | `drop_caches`; `fadvise` on each file | `fadvise`, which needs no root and spares the rest of the machine |

## What went wrong

- **A partition takes the watchers away.** `cloud` first used one, and a whole round of measurements did, since it needs a shorter outage than a pause. Watchers were
  "current" after 0 ms in nine runs of ten: a replica with no leader ends its streams. Those scenes now pause the replica. `failure` still cuts it off, for the capped link.
- **Small runs showed the loading.** Under 200 MB the replicas were not restarted, and each had about 260 MB of anonymous memory whatever the scene. After a restart it is 50 to 90 MB.
- **The default log follows the file,** which grows with history during the outage. Sizing the outage at its start gave a run with no install. Following it gave one install in each of two runs, after 25 s and 78 s away at 6,000 writes a second.
- **A refusal is not a failed scan.** 38 of 88 streams "failed" with `Unavailable` before their first piece, which a client takes elsewhere.
- **Ageing has not been seen to settle.** Overwriting 180 MB once gave a 355 MB file. Waiting for the cleaner after each round hardly helped: 300 MB gave 571 MB. Larger files were not tried.
- **`/proc` cannot split the file's writes from the log's.** It showed 6 to 13 MB/s a replica for 0.2 to 0.5 MB/s of log, probably because each sync is charged a whole folio. The report gives a bound.

## Each scene, scaled down

One run each, alternating, on 7 cores of a machine whose other cores and memory were busy, with the data on tmpfs (`cold`: on disk). "New" is commit d512b45, partway through the work on memory, watches and overload.

```sh
swapline bench --scene NAME --size 0.05 --scale 0.1 --warmup 1s --steady 4s --settle 3s --retain 2s --server "BINARY serve"
```

That is 2,000 machines, 6,000 reads and 600 writes a second, and an absence of about 6.5 s. Every run passed every gate, with no wrong answer.

| Scene | Server | File | Late-read seconds | Longest read in the fault | Catch-up | Watchers current | Cancelled | Victim's anonymous memory, steady → fault | µs a request |
|---|---|---|---|---|---|---|---|---|---|
| `standard --age 0.4` | 16c61bb | 592 MB | 0.0000 | 30.0 ms | 989 ms | 182 ms | 0 | 70 MB → 120 MB | 443 |
|  | new | 476 MB | 0.0000 | 37.9 ms | 670 ms | 155 ms | 0 | 108 MB → 134 MB | 595 |
| `forgotten --compact-every 1s` | 16c61bb | 93 MB | 0.0028 | 72.5 ms | 235 ms | 0 | 400 | 55 MB → 78 MB | 437 |
|  | new | 66 MB | 0.0000 | 48.9 ms | 180 ms | 38.6 ms | 400 | 72 MB → 118 MB | 569 |
| `crowd` | 16c61bb | 469 MB | 1.6988 | 243 ms | 1.38 s | 421 ms | 0 | 194 MB → 315 MB | 109 |
|  | new | 384 MB | 1.3111 | 119 ms | 871 ms | 222 ms | 0 | 133 MB → 187 MB | 114 |
| `push` | 16c61bb | 80 MB | 0.0029 | 56.1 ms | 227 ms | 183 ms | 0 | 49 MB → 70 MB | 333 |
|  | new | 66 MB | 0.0003 | 52.9 ms | 181 ms | 180 ms | 0 | 73 MB → 86 MB | 539 |
| `small-keys` | 16c61bb | 406 MB | 0.0000 | 35.8 ms | 1.02 s | 172 ms | 0 | 65 MB → 87 MB | 354 |
|  | new | 350 MB | 0.0000 | 34.4 ms | 695 ms | 140 ms | 0 | 70 MB → 95 MB | 528 |
| `tight --memory 0` | 16c61bb | 147 MB | 0.0000 | 36.1 ms | 438 ms | 185 ms | 0 | 64 MB → 114 MB | 366 |
|  | new | 121 MB | 0.0000 | 31.2 ms | 248 ms | 145 ms | 0 | 75 MB → 94 MB | 529 |
| `watchers --watches 120000` | 16c61bb | 81 MB | 0.0000 | 47.2 ms | 276 ms | 1.79 s | 0 | 147 MB → 212 MB | 380 |
|  | new | 66 MB | 0.0420 | 78.1 ms | 188 ms | 253 ms | 0 | 236 MB → 263 MB | 616 |
| `cloud --round-trip 30ms` | 16c61bb | 81 MB | 0.0767 | 184 ms | 449 ms | 403 ms | 0 | 50 MB → 67 MB | 320 |
|  | new | 67 MB | 0.0543 | 131 ms | 354 ms | 228 ms | 0 | 62 MB → 68 MB | 370 |
| `cold` * | 16c61bb | 75 MB | 0.7485 | 220 ms | 343 ms |  | 0 | 265 MB → 265 MB | 386 |
|  | new | 60 MB | 0.8835 | 323 ms | 252 ms |  | 0 | 258 MB → 83 MB | 575 |
| `failure` * | 16c61bb | 81 MB | 0.0070 | 83.2 ms | 1.70 s | 666 ms | 63 | 213 MB → 261 MB | 346 |
|  | new | 67 MB | 0.0124 | 90.0 ms | 2.51 s | 789 ms | 61 | 204 MB → 265 MB | 529 |

\* From the earlier round, with a slightly older build and no restart after loading, so their memory says nothing. `cold` gives the highest replica's.

What this shows, and what it does not:

- Neither build breaks at this size. The collapses need full size, and one run tells little about latency.
- The new build gets 120,000 watches current seven times sooner, and holds 89 MB more for them.
- In `crowd` the swap adds 41% to the victim's memory, against 62%. That is far from the goal of 10%, but 4 s after a restart is too soon for a steady figure: compare with `--fault none` over a longer run.
- The new build spent more CPU on a request in all ten pairs, by 5% to 62%. These rates are a tenth of the real ones, where batches are small.

The other mishaps ran once on the new build at size 0.01, with no wrong answer. Late-read seconds were 0.06 for a killed leader, 0.41 for a silent donor and 1.3 for a silent leader,
which also failed the gate on scans (562 ms against 27). etcd 3.7.4 gave right answers in `standard`, `crowd`, `push` and `failure` at that size; they shared the cores, so their times are left out.

**Not run:** any scene at full size, `tight` under a real memory limit (its test uses plain directories), and `cloud` or `cold` on separate machines.

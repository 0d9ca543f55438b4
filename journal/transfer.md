# The transfer: compressed, without free pages, in small paced steps

## The problem

Catch-up is almost all transfer. It should take little more than the link and the disk need, and no log on the same disk
should notice it. Commit ef39339 has every variant below behind a switch.

`BenchmarkTransfer` in `internal/snapshot` sends a 1,108 MiB file, a fifth of it free, over loopback TCP. Beside it a
loop appends and syncs 12 KB, as a log does. Times run from the request to a verified file.

## What to send

| Seconds (MiB on the wire) | Random, loopback | JSON, loopback | Random, 200 MiB/s | JSON, 200 MiB/s |
|---|---|---|---|---|
| Every page | 0.94-1.17 (1,108) | not run | 5.69 | 5.66 |
| No free pages | 0.96-0.99 (856) | 0.77-0.88 (856) | 4.97 | 4.48 |
| No free pages, S2 | 0.91-0.98 (776) | 0.92-1.02 (179) | 4.12 | 1.14 |
| The same, only while the link is the limit | 0.94-1.03 (776) | 0.94-0.99 (445-472) | 4.11 | 1.82 |

Loopback: three runs on a busy shared machine. 200 MiB/s: one run each on a quiet 8-core VM, with a simulated link.

Always S2. It costs 0.4 s of CPU for a gigabyte of JSON and nothing measurable for random values, where it still removes
the unused ends of pages. The adaptive variant was expected to win on loopback and did not, and it lost on the slow link.
A piece that does not shrink goes raw. zstd was not tried: the early research had it at 220-300 MB/s.

Leaving out free pages also keeps deleted values out of snapshots and backups.

## Verification

Overlapping the receiver's check with the transfer was planned and not built. On four workers the check takes 0.11 to
0.14 s for this file, and 0.18 s for 1.5 GB. The random file takes 4.12 s against 3.88 s for its bytes on the link: 6% over.
Between real machines, onto a disk held to 200 MiB/s, staging 1.56 GB took 6.69 s with the disk at its limit throughout.

The donor does overlap: it verifies while it sends, and withholds the last frame until the check has passed.

## Pacing

| Log sync, ms | Fast disk: p99 | Fast disk: worst | Volume held to 200 MiB/s: worst |
|---|---|---|---|
| No write-back until the end | 31-44 | 37-54 | 621-1,151 |
| 8 MiB steps | 4-9 | 5-13 | 114 |
| 2 MiB steps | 2-3 | 3-4 | 90 |
| 512 KiB steps | 1-6 | 2-19 | 81-85 |
| 2 MiB, pausing while the log's last sync was slow | 4-6 | 4-8 | 81-82 |

Steps of 2 MiB stay. Reacting to the log's latency cost up to 20% of the speed and gained nothing. It also has no signal
where it matters: the receiver's own log is idle, and the logs that suffer belong to other processes.

The last column was the surprise. A rate limit admits a whole period's allowance at once and then holds every write for
the rest of the period, whatever the step size. So staging now watches its own write-back, and after a stall spreads its
steps at 87% of the rate it saw (`pacer.go`). It is checked against a simulated volume only,
and has not been measured on a real one.

The pacer's first version had no floor. A wait that pacing cannot cure, for a processor for instance, would have slowed
it by 15% a step without end. That was found by reading it after a slow run, and was not shown to be that run's cause.

## Limits

The transfer is one goroutine at each end, and competes with requests for processors. With 20,000 reads in flight on a
shared machine at a load of 45 to 130, it ran at 140 MB/s once and 35 MB/s once, and another catch-up took 61 s.

With a 6.7 GB file at the full Tidewater load, the transfer took 98 s (cabdda0) and 102 s (2f1da35, on a badly
contended host), and the replica did not catch up in the time allowed. We suspected the pacer, but 2f1da35 bounds it
and was no faster. The cause is not known. [docs/performance.md](../docs/performance.md#a-large-file) has both runs.

## The pacer, on and off

The full load on a 32-core machine, one run each. "Off" is 7d72105 with `stallAfter` set to 10 s.

| Pacer | Late-read seconds | Catch-up |
|---|---|---|
| On | 0.018 | 11.8 s |
| Off | 0.059 | 4.1 s |

It stays, because late reads are the goal. Later runs with it on ranged from 0.0007 to 0.127, so one pair is weak
evidence.

With `--fault partition` and no pacer the figure was 0.156: reads on the returning replica stalled for about 300 ms
when the network healed. We suspect the slow first connections of the lab's proxy, but have not shown it.

A heap profile just after the swap showed the extra memory to be bbolt's dirty nodes and the overlay's records, from
the flush that follows the catch-up.

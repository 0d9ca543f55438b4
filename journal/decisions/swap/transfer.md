# The transfer: compressed, without free pages, in small paced steps

**Status:** replaced in part by [the extent engine](../storage/extents.md) and [sending the difference](sending-the-difference.md).

## The problem

Catch-up is almost all transfer. It should take little more than the link and the disk need, and no log on the same disk
should notice it. Commit ef39339 has every variant below behind a switch.

`BenchmarkTransfer` in `internal/storage/snapshot` sends a 1,108 MiB file, a fifth of it free, over loopback TCP. Beside it a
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

## On several cores

The transfer began as one goroutine at each end. Alone and in memory it moved 6.4 GB in 15.5 s, with the sender's core
busy compressing: a third of what the disk could take. `dfc6f64` passes the pieces through a short ordered relay at both
ends, so that up to four are packed or unpacked while another is written. The wire format is the same. In memory, and
under 6,000 writes a second, 6.6 GB then took 7.6 s. s2's own concurrent stream writer would have changed the protocol,
and has no place for the offsets of skipped pages.

The transfer was also blamed, wrongly, for the failed swaps of a large file: see [large-file-swap](large-file-swap.md).

## The pacer, on and off

The full load, five replicas on one disk of a 32-core machine. "Off" has `stallAfter` set to 10 s. The first pair is
7d72105; the others are e707de3, alternating, and their catch-up times held [a stall](../../bugs/by-component/backend.md) that had
nothing to do with the pacer, so the transfer's time is given.

| On / off | Transfer | Late-read seconds | Write p99 through the swap |
|---|---|---|---|
| 2 GB, 7d72105 | 11.8 / 4.1 s (catch-up) | 0.018 / 0.059 | |
| 1.6 GB | 5.5 / 3.1 s | 0 / 0.0038 | 33 / 72 ms |
| 1.6 GB | 2.7 / 2.3 s | 0 / 0 | 32 / 31 ms |
| 8 GB | 19.2 / 16.4 s | 0.0018 / 0.0096 | 197 / 573 ms |

It stays: it costs a few seconds, and the foreground was never clearly worse with it. The evidence is not strong. The
second "off" run had a contended host, and the last had a write p99 of 401 ms before its swap began. On a disk that
other programs saturate, the pacer holds the transfer at its floor of about 110 MB/s.

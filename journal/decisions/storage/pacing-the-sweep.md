# Pacing the sweep, and a disk that punishes scattered pages

**Status:** replaced by [the extent engine](extents.md).

## The problem

With an 8 GB file and five replicas on one disk, the steady write p99 was 0.2 to 1.8 s. The disk's counters showed it
[slowing tenfold after the sweep's first burst](../swap/large-file-swap.md#write-stalls-on-a-shared-disk). All replicas compact at
the same log entry, and each then gave the sweep half of its flusher's time.

## The disk, without Swapline

A short script on the benchmark machine filled five files of 8 GB. Five processes then overwrote 1,200 pages of 16 KB a
second each, syncing twice a second. A sixth timed a synced 4 KB write every 10 ms, as a log would. Two runs:

| Beside the log | Its p50 | Its p99 | Its longest |
|---|---|---|---|
| The pages in order | 0.4, 0.4 ms | 3, 41 ms | 4, 49 ms |
| The same number, at random places | 0.4, 0.5 ms | **826, 733 ms** | 1,085, 932 ms |
| In order, and a new file at 400 MB/s | 0.5, 0.5 ms | 16, 11 ms | 31, 45 ms |
| At random places, and that new file | 0.6, 0.4 ms | **542, 337 ms** | 783, 786 ms |

So 96 MB/s of scattered pages stall this disk for most of a second, while five times as much in order does not. The stalls
eased after some 20 s. My guess is that the host caches recently written data in large units and writes each back whole,
but the guest cannot see that. A copy-on-write tree has to reuse the scattered pages that it frees, so the most it can
do is write few of them, evenly.

## Options

`swapline bench --steady 30s --data 6GB`, on a quiet 32-core machine. The first two took turns, on seeds 30001-30003.

| | Peak disk writes a second, before the swap | Steady write p99 | Write p99 in the swap | Catch-up |
|---|---|---|---|---|
| At full speed, `b9ed5fa` | 19,000, 24,000, 22,000 | 233, 37, 385 ms | 311, 434, 401 ms | 28, 19, 23 s |
| **Paced, `2a6b84b`** | 13,000, 13,000, 12,000 | 18, 22.5, **737** ms | 393, 311, 279 ms | 22, 26, 23 s |
| And staging may take 64 s, not 16 (one constant; seeds 30012, 30014) | 13,000, 12,000 | 24, 22.5 ms | 623, 287 ms | 50, 46 s |

A paced sweep passes revisions 1.25 times as fast as they are made, so it ends a fifth of the period before the next
compaction, whatever the period. That costs no space: garbage is at its peak when a compaction arrives, paced or not. Steps
that find no garbage are free, and nothing is paced while someone waits for it, or once it is overdue.

It halves the peak and made four steady stretches of five quiet, but it is no cure: the worst run of all was a paced one.
**Slower staging lost.** It doubled the catch-up and the stalls stayed. They were worst at the end of the swap, when the
receiver replays the log into a file that has just been written, which is the script's worst case.

Four later runs (`e860e9f` and `f608fd3`) had a steady write p99 of 344, 20, 19 and 516 ms. The last also had 0.26 late-read
seconds, beside writes that stalled for 1.5 s. The disk's counters were not read in those.

Not built: sweeping on one replica at a time. A paced sweep fills most of the period, so there are no turns to take.

## What pacing uncovered: files that grew with each restart

Busy voters that restarted every minute had been seen with 3.1 GB in use, against 1.8 GB at rest. A benchmark with restarts
found two causes. `go test ./internal/state -run '^$' -bench Turnover/to -benchtime 1x -keys 300000 -restart N`, one run each,
MiB in use after 3.7 million writes:

| | No restart | Every 360,000 writes | Every 120,000 |
|---|---|---|---|
| Paced, `2a6b84b` | 905 | | **6,361**, still rising |
| A restart makes the sweep overdue, `1ef72c9` | | 1,467 | 1,496 |
| And a leaf is counted at its first garbage, `01f9f08` | 834 | 1,013 | 983 |

- **The count that makes a sweep overdue began again at each start.** A sweep that gave way, to a shortage of processors
  or now to its pace, could be put off for ever. Only a restarted replica sweeps at full speed, so this brings back no common burst.
- **The tally of garbage is lost at a restart,** and recounting leaves at random missed most of those that were ready. Counting
  each leaf once, when its first garbage turns up, takes about as many counts. I did not expect it to save 8% without restarts too.

One bug was caught by reading. A restore skips a huge range of revisions, so one step could have put off the next for years. A
pause is now at most 10 s.

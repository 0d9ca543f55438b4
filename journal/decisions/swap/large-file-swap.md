# The swap with a large file, and what compaction had to do with it

**Status:** replaced by [the extent engine](../storage/extents.md).

## The problem

With a 2 GB file the full Tidewater load passed every gate through a swap. With a 6.7 GB file (`--data 5GB`), five
replicas on one 32-core virtual machine and one disk, it failed five times in a row.

| Commit | Transfer | Outcome |
|---|---|---|
| `15eceee` | Not seen | No report within 170 s |
| `cabdda0` | 98 s, 68 MB/s | The sender's file grew to 11 GB under its pin. Two elections and a second install. 35.7 late-read seconds, reads of up to 22 s, and 383 writes that had not reached their watchers |
| `2f1da35` | 102 s | One install, but not caught up within 60 s. The machine's processors waited 1,196 s for their host in 262 s |
| `921e385` | 37 s | On memory that had been touched before, and a quiet host. No report within 195 s |
| `80e89cc` | 60 s | Sampled every 2 s. No write was applied for most of the last half minute |

## Three wrong guesses

All three blamed the transfer, because its time was the first figure that looked wrong.

1. **The staging pacer,** whose floor of 100 MiB/s was near the rate seen. `2f1da35` bounded its effect, and the next
   transfer took as long.
2. **The host.** First use of memory is slow on this machine, and touching it beforehand did shorten the transfer. The
   run failed all the same.
3. **Something that grows faster than the file.** Alone and in memory, 6.4 GB went across in 15.5 s.

## The cause

Sampling every replica's metrics through the run showed that the trouble began on replicas that had no part in the
swap. About 30 s in, compaction's sweep reached the first scattered garbage, and every flusher went from 40% busy to 100%.

| The donor | Before the sweep | 10 s into it | 20 s into it |
|---|---|---|---|
| Share of the time in commits | 0.3-0.6 | 0.9-1.0 | 1.0 |
| Overlay | 4-17 MB | 21-42 MB | 33-67 MB: full |
| Entries applied a second | 6,250 | 6,250 | 0 to 9,800, up to 60,000 behind |

A single replica with no reads and no swap did the same, with write stalls of 3 s. So the store could not sustain its
main load at this size at all. The runs at 2 GB had ended about when their sweep began.

Two things combined:

- **Feedback.** A flush carried a share of the sweep in proportion to its own size, 3.5 removals for each write, and new
  changes waited until all of it was committed. A late flush was larger, so it carried more, so the next was later.
- **Write amplification.** 9 MB of writes a second became 105 MB/s of scattered pages for the index, and 220 MB/s with
  the sweep. Each commit also sorts and writes bbolt's whole list of free pages, which is long under a pin.

## Options

One replica, 4,200,000 keys, 6,000 writes/s for 70 s, one run each, on a machine busy with other work. The first three
ran side by side, and so did the last two.

| | Written before / during the sweep | Write p99 | Anonymous memory |
|---|---|---|---|
| 16 KB pages, `80e89cc` | 105 / 215 MB/s | 2.6 s | 1.1 GB |
| 8 KB pages (one constant changed) | 73 / 140 MB/s | 3.7 s | 1.1 GB |
| 4 KB pages | 59 / 90 MB/s | Over 5 s; 9% failed | 945 MB |
| The sweep gives way, `2a574c5` | 105 / 190 MB/s | 33 ms | 525 MB |
| And the index defers its changes, `091f19d` | 42 / 130 MB/s | 32 ms | 349 MB |

I expected small pages to cure it, and they were worse. They cut the bytes but not the number of scattered writes,
added branch pages, and made the file 7 to 11% larger. What helped was to write fewer pages:

- **The sweep gives way** (`pace.go`) when changes pile up, during the replay after a swap, and while a checkpoint
  pins the file, where it frees nothing and doubles the growth. It must finish before a quarter of the file has been
  written again, or the quota is near, so no rate of writes starves it.
- [Deferring scattered changes](../storage/deferring-scattered-changes.md) spares most of the index's leaves.
- [Sparing sparse leaves](../storage/sparing-sparse-leaves.md) does the same for the sweep.

With the first two, and [compression on several cores](transfer.md), an 8.6 GB swap passed every gate at its first try
(`dfc6f64`). The undelivered events had [a cause of their own](../../bugs/by-component/watch.md), which the stalled appliers set off.

## Memory during the replay

After the install, the log that built up meanwhile is applied as fast as the flusher allows, which filled both overlays
to their limit. Holding the overlay to one flush until the flusher is ahead (`1061cc7`) took the peak from 284 MB to 265
and 204 MB in two runs, against 110 MB when steady, and the catch-up was no longer: 21.7 against 22.1 s (three replicas in
memory, 4 GB, a 100 MB/s link). I expected more. The rest is spread over bbolt's dirty pages, the log's read-ahead and
frames from the leader, and doubled by the collector.

## Write stalls on a shared disk

At 8 GB, with five replicas on one disk, the steady write p99 was 0.2 to 1.8 s in five runs on the benchmark machine, and one
read took 654 ms. On another machine of the same kind, log syncs averaged under 1.6 ms in every second sampled, and on five
separate machines the write p99 was 30 ms at 11 GB.

I guessed that the host was still writing back the 80 GB of the load. A run with a 60 s warm-up stalled too, so that
was wrong. The disk's counters, each second of one more run (`e57814f`, seed 20101, write p99 500 ms):

| | Writes a second | MB/s | Time for each | Disk busy |
|---|---|---|---|---|
| Before the sweep meets scattered garbage | 2,800-3,500 | 100-210 | 0.2-0.5 ms | 20-27% |
| Its first burst | 16,800 | 461 | 2.1 ms | 46% |
| The next five seconds | 2,800-8,000 | 150-330 | **12-32 ms** | **89-99%** |
| Later bursts, after each compaction | 12,400-16,200 | 350-390 | 2.0-2.4 ms | 40-46% |

So the device itself slowed tenfold for five seconds, at a rate of writes that it otherwise carries easily, just after the
first burst of scattered pages. Why is hidden in the host. What is ours is the burst: all five replicas start to sweep at the
same log entry, at up to half of their flushers' time. [Pacing the sweep](../storage/pacing-the-sweep.md) takes it from there.

## The lesson

A benchmark that ends 30 s after loading measures a store that has never compacted. [An hour of load](../../measurements/first-release-figures.md#an-hour-of-load)
is measured for that reason.

## The figures before the sweep was paced

Three runs at `e57814f` with 8 GB passed every gate, with 0.098, 0.004 and 0.019 late-read seconds and a steady write p99 of 1,840, 754
and 377 ms. The first also refused 8,754 writes, and had a read of 654 ms before its fault, where the gate did not then look.

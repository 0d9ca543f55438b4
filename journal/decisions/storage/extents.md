# Writing the file in extents

**Status:** current.

## The problem

With bbolt, an 8 GB replica under 6,000 writes a second made 2,570 scattered disk requests a second, which is nearly all that a
default cloud volume gives. The file grew to twice its values. A log's sync beside five such files had a p99 of 75-81 ms, against
7 ms alone, and writes stalled for 0.3-0.7 s. [Deferring](deferring-scattered-changes.md), [sparing](sparing-sparse-leaves.md) and
[pacing](pacing-the-sweep.md) each softened that, and each added a mechanism.

There was a wrong answer too. A bbolt page is named by its offset alone, so a write that the disk drops leaves an older, well-formed
page in its place. Only a check of the whole file finds that, and [the check](believing-damage.md) took 65 s on a slow volume.

## The options

The first three columns are from a study made before the work: 4.2 million keys, 6 GB of values, Zipf writes, one run each on a crowded host.

| | bbolt as it was | Extents as values in bbolt | A prototype of our own | Arithmetic floor |
|---|---|---|---|---|
| Bytes for a write | 8,140 | 4,810 | 3,850 | 2,300 with an ideal cleaner |
| Disk requests a second | 2,570 | 40 | 24 | 7-11 |
| File | 11.9 GB | 8.3 GB | 8.0 GB | 6.4 GB |
| Memory | 220-260 MB | 600-750 MB | 92 MB | |
| Counts in branches, checksums in parents | No | No | Possible | |

Our own tree won, on memory and on the last row. The last commit with the bbolt engine is 72af723. It has that engine's best state,
with the start-up check and the scrub that adds up. The two engines never ran side by side behind a switch: a seam wide enough for
both would have had to carry the twin, the tallies and the mapped pages, and the old engine had the wrong answer. So the new one passed
its model, crash and damage tests as a package of its own (6eba302), and then replaced the old one at once (aa7181d).

## Decisions inside the engine

- **System calls, not a mapping.** A page fault holds a thread that Go cannot take back, cannot be given a deadline, and turns an I/O error
  into a signal. Each of those had its own work-around. `pread` costs a system call for each lookup, 28% of a lookup's time,
  and removes all three. A read first asks not to wait, so a cached page never queues behind the disk.
- **Pages are records.** The prototype had one allocator for extents and another for pages. Here a tree's pages are records in two more
  heaps, and name each other by ID. One cleaner and one free list serve everything, and moving a page touches no tree.
  The price is a search of the heap's extents and of one table for each page that is not cached: 13% of a lookup.
- **Branches and leaves have a heap each.** Most branches die at the next commit, so their extents empty by themselves and cost no copying.
- **A random salt for each extent,** kept in the manifest and mixed into its checksums. An older extent at the same offset then fails
  as a flipped bit does. That is what ends the start-up check.
- **Buffers in branches, by ski rental.** A change waits in its leaf's parent, until rewriting the waiting changes has cost as much as rewriting the leaf would.
  This replaces the twin, and needs no setting.
- **Extents are cut to fit holes.** A heap may be cut anywhere, so an extent takes the size of the first hole from 0.5 to 1.5 MB.
- **A snapshot is an image, not the file.** It is the live records laid out afresh, made as it is sent. The receiver checks each extent as it arrives.
- **Defragmenting is the cleaner with no allowance,** in place. It needs no second file.

## What it gained

`BenchmarkAged` in `internal/state` drives the state machine and the file alone, with no log or network: 4.2 million keys, 6 GB of values, Zipf writes, ten
seconds of history, aged flat out and then held at 6,000 writes a second. The machine was shared and busy. Each figure is one run,
and a range is of the runs made while the last constants were settled. CPU includes the benchmark's own.

| | 16c61bb | Extents | Goal |
|---|---|---|---|
| Writes a second, flat out | 23,320 | 72,000-84,000 | |
| CPU for a write, flat out | 64 µs | 24-27 µs | A quarter: missed |
| CPU for a write, steady, 32 threads | 85 µs | 64-69 µs; 43-49 with 4 threads | A quarter: missed |
| Bytes in write calls, for a write | 17,534 | 3,702, or 22 MB/s | |
| The same, small values and even keys | Not run; 4,440 in the study | 1,096 | 1,200 |
| File over values | 1.83 (11.0 GB) | 1.345 (8.1 GB) | 1.35 |
| One key, skewed; even | 9.6; 13.9 µs | 7.6-10.8; 13.3-17.6 µs | 1.5 times quicker: missed |
| Scan of 10,000 keys | 47 ms | 32-57 ms | 3 times quicker: missed |
| Count of half the keys | 415 ms | 0.03-0.05 ms | Logarithmic |
| Growth under a pin | 2,876 MB a minute | 394 | 350: missed |
| Snapshot | 12.7 GB | 6.5 GB, made in 2 s | |
| Hash of everything | 23 s | 4.4 s | |

The small-value figure is from before the least extent went from 384 to 512 KB. Opening a freshly loaded file took 2.4 ms at 4.2 million keys and 23 ms at 28 million, with a warm cache.

**The misses.** A lookup is a chain of cache misses, on a host where one cost over half a microsecond: 28% is the system call and its copy, 24% the search in pages, and 13% the extent's table.
A scan reads each value by a call of its own, since records lie in order of revision and not of key. The prototype mapped its file, and was twice as quick at the one and four times at the other.
That speed was given up for the first decision above. The steady CPU figure falls by a third with fewer threads alone, so much of it is Go's scheduler waking for
small batches. The engine's own share was not separated from the state machine's.

**At 40 GB** (28 million keys, in memory, barely aged): 54,000 writes/s flat out, a heap of 116 MB against about 90, lookups of 10.4 and 17 µs, a scan of 34 ms, a count of 0.034 ms,
and a 42.5 GB snapshot in 12.8 s. Its steady stretch wrote 8,216 bytes and took 137 µs for each write, over twice the figures at 8 GB. The cleaner may still have been paying for the load.
That was not settled.

**Under faults.** Five machines had 120 real power cuts in five minutes, with 111,294 checked writes, 302,861 checked reads and 9 installs. Every promise held, and no disk was doubted.
With 2 GB on 3,000 IOPS and 125 MiB/s and all five cut at once, most reads were answered about 1 s after a majority was back, and the longest took 472 ms. Reading the log took 4.4 s before that.

## Wrong guesses

- **That a deletion could wait in a buffer like any change.** It is a few bytes, so it never earned its leaf's rewrite, and an emptied range kept its leaves for good. A waiting deletion now counts as half a leaf.
- **That each heap could be cleaned for its own excess.** Flat out the cleaner fell behind, and the file reached 2.05-2.16 times its values. The excess is now the whole file's, and past an eighth of the data writes wait for it.
- **That shrinking could wait for cleaning to finish.** Under steady writes there is always some, so the file never shrank. Cleaning now comes first only above 256 MB of excess.
- **That small extents were harmless.** With a least size of 384 KB, a test file that should have had under 200 extents had 235. With 512 KB it had 205, with large holes filled first 175, and with each extent reckoned to cost 128 KB, 146.
- **That one flush period suits every file.** Each commit writes the manifest, which grows with the file. Stretching the period from 1 s to 5 s by size took small writes from 1,668 to 1,096 bytes each.
- **That a full disk refuses only the present write.** The system reports a dropped write-back once, to whichever call comes next. The cleaner took that for its own refusal and went on, and the next root named an extent that was not on disk. A review found it (ba8ba61).
- **That a 30 s catch-up was the pacer's fault.** A quarter of the pacing gave 10.2 s against 10.4 s. Both runs had the virtual machine's memory written beforehand, and the slow one had not.
- **That a deeper queue would speed the transfer.** Sixteen frames in flight took 630-643 ms for 792 MiB, and four took 614-683 ms. Four stayed.
- **That paged lists were slow for their system calls.** They took 1.41 s against 0.96 s on 16c61bb, and 1.46 s with a window that reads neighbouring records ahead. The profile
  put over half of the server's time in the count, which compared the key of every change that was not yet flushed. Finding the last such change first, and then reading no keys, gave 1.11-1.23 s.
  The window stayed: it makes a twentieth of the calls for keys that were written together, and replaced the history scan's own code for that.

## Not built

A start still reads the whole log. A send keeps all of its extents pinned until it ends. A replica that was away is sent the whole image, not the difference.

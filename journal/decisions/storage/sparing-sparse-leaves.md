# Sparing garbage whose removal frees no page

**Status:** replaced by [the extent engine](extents.md).

## The problem

At 6,000 writes a second over millions of keys, about half of the writes supersede a cold record. The sweep removed each
one, and each removal rewrote a scattered 16 KB leaf and its branches: about 3,500 pages a second on every replica. With an
8 GB file that took the flusher from 40% to 100% busy and stalled the applier. Smaller pages did not help.

Those rewrites bought no room. bbolt frees a page only when a leaf falls under half and fits in its sibling.

## The design

From 500 revisions a second, the sweep clears a leaf only if that frees a page, and then clears the sibling too
(`backend/thin.go`). A record is garbage if it is below the floor and is not its key's live version there, which takes about
one index lookup, so the file needs no list of what was spared. A second pass, the lap, removes the rest
(`state/sweep.go`). [docs/reference/file-format.md](../../../docs/reference/file-format.md#compaction) has its speeds.

Three rules keep it right, and each has a test that fails without it:

- **The file owes a lap before anything is spared.** A flush may commit its removals before its cursor. After a crash
  between the two, a spared record may have lost the successor that led to it, and hashes would have differed for good.
  So the first busy flush records the debt and spares nothing.
- **Nothing ahead of the cursor is removed.** A deletion there still leads to its key's index entry.
- **`Hash` tests each record while a lap is owed.** It was the only reader that walks records below the floor. The first
  version trusts a finished cursor, which is one reason for format 2.

## Measurements

All are from a shared machine with load averages of 40 to 55. Page counts and sizes repeat within 2%, and CPU within 15%.

`go test ./internal/state -run '^$' -bench Turnover -benchtime 1x -keys 300000`, in memory (tmpfs), so that a page
written costs less CPU than on a disk. It uses the benchmark's values and Zipf 1.01 or `-uniform`, flushes every 6,000 writes and
compacts every 30,000. Cells are before → after, and before is `7ed29ff`. Pages include the index and the new records.

| Writes since loading | Pages a write | CPU a write (us) | In use (MiB) | Compressed snapshot (MiB) |
|---|---|---|---|---|
| Zipf, to 120,000 | 0.44 → 0.25 | 33 → 31 | 702 → 694 | 271 → 281 |
| Zipf, to 360,000 | 0.67 → 0.28 | 38 → 40 | 782 → 782 | 274 → 317 |
| Zipf, to 1.8 million | 0.69 → 0.31 | 36 → 41 | 859 → 882 | 279 → 353 |
| Zipf, to 3.7 million | **0.69 → 0.31** | 38 → 42 | 860 → 910 | **281 → 365** |
| Uniform, to 360,000 | 1.23 → 0.37 | 47 → 40 | 810 → 799 | 278 → 332 |
| Uniform, to 1.8 million | **1.26 → 0.40** | 54 → 51 | 811 → 811 | 281 → 340 |

The uniform rows have settled. The Zipf sizes still rose by 3% over the last doubling, as the coldest keys turn over.

On a disk, with one replica, a 3.1 GB file and 6,000 writes a second, in the first minute after loading:

`swapline bench --dir DIR --replicas 1 --data 2GB --reads 100 --scans 0 --machines 4000 --keep-alives 400 --fault none --steady 70s`

| | Before, one run | After, two runs |
|---|---|---|
| Written to disk, with the log (MB/s) | 119 | 54; 55 |
| The flusher's time in commits, which leaves out its reading | 37% | 13%; 12% |
| The replica's cores | 1.84 | 1.80; 1.77 |
| Write p99 (ms), which others' use of the disk also moves | 80 | 24; 14 |

The steady state was not run on a disk, nor with an 8 GB file.

## What it costs

- **Snapshots of a long-busy store are 20 to 30% longer on the wire.** The holes in a leaf used to be zeros, which
  compress to nothing, and now hold old values.
- **`Hash` takes six to nine times as long** while a lap is owed: 1.8 and 2.9 s against 0.3 s for 300,000 keys. An audit runs one
  every ten minutes. Collecting the live locators from one walk of the index would be quicker, but takes memory for each key.
- **A physical compaction or a defragmentation waits for a whole lap,** 2.9 and 4.1 s for these files. Dropping the garbage during
  the copy would save that, but the copy could no longer be checked against the file's digest as it is now.
- **Where writing a page is free, it is slower.** In memory, flat out, the later Zipf stages took 27 to 51% longer.

It is kept because scattered writes are what a disk runs out of first, all day and on every replica, and a transfer is rare.

## Options

These were measured before index writes were deferred, so all page counts are higher. Zipf, to 3.7 million writes.

| When a leaf is cleared | Pages a write | CPU a write (us) | In use (MiB) | Snapshot (MiB) |
|---|---|---|---|---|
| At every removal | 0.99 | 42 | 947 | 281 |
| When it would fall under half | 0.63 | 57 | 961 | 309 |
| When a page would be freed (`6aa18da`) | 0.56 | 57 | 937 | 339 |

- **Under half was the plan, and it lost on room too.** If the two leaves do not fit in one page, bbolt splits them again
  into a full page and a stub, and the stub is merged again at its next removal.
- **Testing the neighbours at every removal cost more CPU than the writes that it saved:** 20 us a write, against 6. Testing
  a quarter as often saved 8 us and took 6% more room. So the flusher keeps a tally of garbage bytes for each page, 2 MB
  for 8 GB, and tests a leaf when the tally says that it is ready (`1afb31b`). The tally is only a hint, and no removal rests on it.
- **A restart or a swap loses the tally.** A leaf was therefore also recounted at random, once for each page's worth of new
  garbage. After one restart, bytes in use were 9% higher a million writes later, and 3% after three million. Frequent
  restarts [needed a better rule](pacing-the-sweep.md#what-pacing-uncovered-files-that-grew-with-each-restart).

## Wrong guesses

- A lap that ends at the current floor would never end under load: the floor moves faster. Each lap fixes its end when it starts.
- A quiet store was first to lap at full speed. But a replica that is cut off is quiet too, and is about to need its disk for a
  snapshot. It now takes one step a second, and only after some 25 s of silence.
- Counting changes as the measure of "busy" would have let lease renewals keep a store busy for ever. It counts revisions.

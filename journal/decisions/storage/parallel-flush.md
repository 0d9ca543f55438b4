# Flushing, sweeping and cleaning under a heavy load

**Status:** current.

## The problem

One goroutine swept, wrote records, built the trees and cleaned. In the Kubernetes fleet at 45,000 writes a second it took 14.7 µs a write: 5.6 to sweep, 2.4 to list the batch,
3.9 for the trees and 2.6 for the records. An earlier trial had seen the rate fall from 81,000 to 30,000 once cleaning began. Five replicas also share one disk,
which was near its limit of 0.7 to 1.0 GB/s, so bytes counted as much as time.

## What was changed

| Change | Why |
|---|---|
| The sweep lists the records that it removes, and sorts them once | 4.9 of its 5.6 µs went on inserting them into an overlay, and more on walking that. It now takes about 0.5 µs |
| Records are written beside the trees | They have no heap in common. With under three processors they are not, so that one is left to reads |
| The cleaner copies on another goroutine | The flusher plans a merge and adopts it, and marks what died meanwhile. It alone decides what a root names and what is free |
| Each flush owes the cleaner a share of its size | The fixed 40 MiB/s was too little, so the file grew until writes had to wait for every merge |
| Flushes grow from 20 to 64 MiB, aiming at one a second | Page bytes for a change fall with the square root of a flush's size |
| A heavy load earns leeway for garbage and holes | Records that are left 20 s longer mostly die before they are copied |
| The leaves of a group are read ahead, and the applier says what weight a change replaces | The flusher read leaves one at a time |

## Bytes, change by change

The Kubernetes fleet's writes at 250,000 machines, on one replica, counted inside the engine over the last 20 s of a 70 s run. One run each. The log took 46 MB/s, and 1.8 GB were live.

| | Commits a second | Index, MB/s | Cleaning, MB/s | All for the file, MB/s | The file, GB |
|---|---|---|---|---|---|
| Flushes of 20 MiB | 3.3 | 17 | 29 | 88 | 2.5 |
| Growing flushes | 1.5 | 11 | 31 | 84 | 2.6 |
| **And leeway** | 1.7 | 12 | 9 | 63 | 3.2 |

Records are 42 MB/s of each. So leeway is the larger gain, and costs a quarter more room, for as long as the load lasts. Below 16 MiB/s neither change does anything.

## Rates

`BenchmarkSustained` in `internal/storage/apply` puts evenly over a million keys, with compactions, on four cores of a busy VM. It includes the applier and making the entries.
Each range is the four quarters of a run of four million writes.

| Values | | Writes a second | CPU a write, µs | Bytes a write | The file at the end, for MiB in use |
|---|---|---|---|---|---|
| 1 KB, one run | Before | 190,000, falling to 143,000 | 13.9 | 1,717 | 2,669 for 1,757 |
| | After, without leeway | 245,000-287,000 | 10.5 | 2,085 | 2,456 for 1,757 |
| 256 B, two runs in turn | Before | 194,000-255,000 | 11.9-12.8 | 636-650 | 1,030 for 550 |
| | After | 200,000-242,000 | 10.4-10.8 | 551-557 | 1,050 for 550 |

Both "before" rows have the [new cache](lookups.md). At 1 KB the old cleaner wrote less because it was behind. At 256 B the rate gained nothing, and the goal of 250,000 was missed: in a profile the applier
was 75% busy, the trees' goroutine 26% and the flusher 19%.

In five replicas' Kubernetes fleet at 350,000 machines, flushing and sweeping took 3.2 µs a write, in a run too short for the cleaner to start.

The first four changes, and the growth, were not timed apart there. The figures for the sweep are from profiles.

With 20 million keys and values of 100 B, on cores that others were using, the rate was 88,000 to 177,000 a second, at 16.7 µs and 851 bytes a write. A file of 32 GB was not tried.

## A second descriptor

Linux reports a lost write once to each open file. If a merge shared the commit's, its sync or write-back could take the report of the commit's own loss. The commit would then name an extent that
is not on disk. Three ways were weighed:

- **Stop at any refusal of the cleaner's** while a commit has unsynced writes. A full disk would then end the replica, which today it does not.
- **Take turns at the disk,** each writer from its first write to its sync. That gives up most of the overlap.
- **Open the file again for each merge,** which was chosen. The inode is compared first, since a directory may have been set aside. If that fails, the flusher copies by itself.

A merge's failed sync also forbids any later root, for systems that report only once in all.

## Not built

- **Building the tree's groups in parallel.** Serial numbers must rise through a heap, so each goroutine would need a range of its own. The trees take 1.2 to 3 µs a write on their goroutine, which allows over 300,000 a second.
- **A sweep that reads no records.** The reading is about 0.3 µs a write from the page cache. Noting what each write supersedes would hold 12 bytes for every revision in the history, and a restart would still need the reading.
- **Flushes of 96 MiB.** By the square root they would save 2 MB/s more, for up to 250 MB of heap.

## Wrong guesses

- **That the index doubled the bytes.** The benchmark showed "at most" 90 to 105 MB/s for the file beside 45 of log, in runs too short for the cleaner to start, and arithmetic on a guessed size of entry agreed. The index was 17.
  The kernel charges a process a whole folio for each one dirtied: 512 writes of 4 KB were counted as 537 MB, while the device wrote no more than its noise.
- **That a cleaner which keeps up is enough.** It then wrote two thirds as much as the records did, and the disk was the shared limit.

# Writing the file in extents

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

## What it gained at first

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
[It was](#the-cost-at-40-gb).

**Under faults.** Five machines had 120 real power cuts in five minutes, with 111,294 checked writes, 302,861 checked reads and 9 installs. Every promise held, and no disk was doubted.
With 2 GB on 3,000 IOPS and 125 MiB/s and all five cut at once, most reads were answered about 1 s after a majority was back, and the longest took 472 ms. Reading the log took 4.4 s before that.

## Wrong guesses

- **That a deletion could wait in a buffer like any change.** It is a few bytes, so it never earned its leaf's rewrite, and an emptied range kept its leaves for good. A waiting deletion now counts as half a leaf.
- **That each heap could be cleaned for its own excess.** Flat out the cleaner fell behind, and the file reached 2.05-2.16 times its values. The excess is now the whole file's, and past an eighth of the data writes wait for it.
- **That shrinking could wait for cleaning to finish.** Under steady writes there is always some, so the file never shrank. Cleaning now comes first only above 256 MB of excess.
- **That small extents were harmless.** With a least size of 384 KB, a test file that should have had under 200 extents had 235. With 512 KB it had 205, with large holes filled first 175, and with each extent reckoned to cost 128 KB, 146.
- **That one flush period suits every file.** Each commit writes the manifest, which grows with the file. Stretching the period from 1 s to 5 s by size took small writes from 1,668 to 1,096 bytes each.
- **That a full disk refuses only the present write.** The system reports a dropped write-back once, to whichever call comes next. The cleaner took that for its own refusal and went on, and the next root named an extent that was not on disk. A review found it (ba8ba61).
- **That this could only be heard from the wait for write-back.** NFS can report the drop by refusing a later `write`, which looks like an ordinary full disk. So after any refusal the cleaner takes back
  all that it has written since the last commit, and then commits after each step, so that a nearly full disk still makes progress. It was tested on a mock of that, not on NFS.
- **That a file which the benchmark left at 571 MB for 300 MB had stopped shrinking.** Overwritten once and compacted, an idle one went from 600 to 302 MB in 8 s. The benchmark keeps ten seconds of history, and gives
  the cleaner only 250 ms to show progress. Looking found two real faults. An idle file never shrank if a reader had held the old state at its last commit. And holes were allowed to reach an eighth of the file, so one
  that had once grown could rest at 1.46 times its values. With 256 MiB as the limit it came to 1.32, for 3,831 bytes a write; before, it was 1.365 for 3,879.
- **That a 30 s catch-up was the pacer's fault.** A quarter of the pacing gave 10.2 s against 10.4 s. Both runs had the virtual machine's memory written beforehand, and the slow one had not.
- **That a deeper queue would speed the transfer.** Sixteen frames in flight took 630-643 ms for 792 MiB, and four took 614-683 ms. Four stayed.
- **That paged lists were slow for their system calls.** They took 1.41 s against 0.96 s on 16c61bb, and 1.46 s with a window that reads neighbouring records ahead. The profile
  put over half of the server's time in the count, which compared the key of every change that was not yet flushed. Finding the last such change first, and then reading no keys, gave 1.11-1.23 s.
  The window stayed: it makes a twentieth of the calls for keys that were written together, and replaced the history scan's own code for that.

[Reusing the log's segments](reusing-the-log.md), [quicker lookups](lookups.md), [releasing extents during a send](what-limits-a-transfer.md) and [sending the difference](sending-the-difference.md) came later.

## Where each goal stands

8 GB and 6,000 writes a second. The figures of 16c61bb with a star are the study's, and the others were taken in turn with today's on one machine. Unless a row says otherwise, today's are one run
on a VM that ran nothing else. The transfer's rows are [in its own entry](what-limits-a-transfer.md).

| | 16c61bb | Today | Goal | For a miss: the roofline, and why |
|---|---|---|---|---|
| Disk requests a second for the file | 2,570* | 28 writes, and three syncs in each of 0.7 commits | 50: met | |
| Disk writes, log included | 68 MB/s* | 34 MB/s at a whole replica's device: 23 for the file and 8.9 of log | 35: met | |
| Small, even writes: bytes each | 4,440* | 1,191 over 220 s (shared machine) | 1,200: just met | [Below](#small-even-writes) |
| File over values | 2.0* | 1.32 (shared machine), before leaves were allowed more garbage, which may add 0.01 | 1.35: met | |
| Storage CPU for a write, three runs | 69, 76, 93 µs | 33, 39, 46 µs: 0.51 | 0.25: missed | 4 µs to copy and check the bytes; the prototype took 16-21 with no state machine. [Below](#cpu-for-a-write) |
| Write p99, five replicas on one disk: steady; in a swap | 17; 377 ms | 13; 21 ms at 373a696, freshly loaded. Not repeated. One aged replica alone: 15 ms | 20; 50: met there | |
| One key: skewed; even | 7.1; 10.5 µs | 6.8; 10.0 µs | 1.5 times: missed | About 7 µs for an even key, in dependent misses and two system calls. [Lookups](lookups.md) has the profile and three attempts |
| Scan of 10,000 keys | 33 ms | 25 ms | 3 times: missed | 15 ms for a system call each. With a mapping it took 19 |
| Count of half the keys | 415 ms | 0.05 ms | Logarithmic: met | |
| Deleting two million keys | 13 s without reads, 3.2 GiB* | 4.9 s and 120 MiB, with a longest gap of 319 ms, [when that was built](long-commands.md) | Met | |
| *cold*: from the start until reads are answered | 20-31 s* | Serving after 0.8-1.3 s, and every read is answered from 4.3 s. A start reads 57 MB of log | 5 s: met with 1,000 connections | |
| *cold*: longest read | 7.9 s* | 0.8 and 1.6 s with 1,000 connections, and 5.6-6.4 s with 10,000 | 500 ms: missed | The disk needs 18 s for the file, so until then reads must be refused in time. [Below](#cold) |
| Memory, from 8 to 40 GB | | A heap of 83 and 118 MB (shared machine) | Flat: nearly | A descriptor for each extent, and a bit for each record |
| Opening, at 8 and 40 GB | | 4 and 21 ms (shared machine) | Quick: met | |
| Past reads; watch resumes, median of three | 934; 469 ms | 864; 390 ms | None slower: met | |
| Writes, compare-and-swap, large values, paged lists, replay, lease expiry, compaction, backup; defragmentation | 1 | 1.1 to 1.9 times as quick; 7.6 times | Met | |
| Ten deletes of 10,000 keys, four runs | 235-265 ms | 234-316 ms | None slower: missed | The state machine alone takes 186 ms against 245. Each such delete is now a [long command](long-commands.md), which is the suspect |

The features were timed with three replicas beside 16c61bb, and not again beside etcd. Lease churn, broadcasts, reconnects and the crowded swap were not repeated.

### CPU for a write

A profile of 39 µs, on the shared machine: 6.3 to find the key's last version, 4.4 to add to the overlay, 5.6 to commit, 6.6 to clean, 2.2 to sweep, 4.5 for the benchmark's own requests, and most of the rest in Go's
scheduler and collector. No part of the engine is a fifth, and the lookup and the overlay are waits for memory. Two attempts were kept, and gained little:

| Attempt | That part, before and after |
|---|---|
| Rank the cleaner's merges once for each commit, not for each merge. That cost grew with the file | 6.6 and 5.0 µs |
| Sort the sweep's removals, so that each is added next to the last | 2.2 and 1.7 µs |

A quarter would be 19 µs, which is what the benchmark, the scheduler and the lookup take by themselves.

### Small, even writes

Most of their bytes are the index. Runs of 30-45 s gave 1,096 and 1,389 with the same constants, presumably because all buffers fill and empty together. These are of 220 s, one each:

| | Bytes for a write | File |
|---|---|---|
| As it was | 1,451 | 1,039 MB |
| Flush every 8 s, not 5 | 1,184 | 1,003 MB |
| **Leaves may have as much garbage as live bytes, not half as much** | 1,191 | 1,058 MB |

The second was not taken, as it lengthens the replay at each start.

### The cost at 40 GB

The twofold cost was mostly not the size. Flat out, the cleaner is allowed to fall an eighth of the data behind, and afterwards it pays that off at its limit of 40 MiB/s. That is 7.0 KB for each of 6,000 writes
a second, on top of their own 1.5. An 8 GB file measured 30 s after such a burst wrote 8,691 bytes for each, against the 8,216 at 40 GB. The larger file only takes five times as long to pay.

With the same 560,000 overwrites behind each, and memory and space to spare, a write cost 40 µs and 2,728 bytes at 8 GB, and 56 µs and 4,456 bytes at 40 GB. Buffers cost as the square root of the number
of keys, and each commit writes the whole manifest. Those two were not told apart.

### Cold

Five 4-core VMs held 2.2-2.6 GB on 3,000 IOPS and 125 MiB/s, under a quarter of the rates. All lost power at once, and were started a second later with empty page caches.

| | Serving after | Under half of the reads fail after | Longest attempt |
|---|---|---|---|
| 10,000 connections, 1a11b0e | 5 s | 14 s | 9.5 s |
| 10,000 connections, four cuts | 0.8-1.1 s in the three that were timed | 1-5 s | 5.6-6.4 s |
| The same, killed and warm | | At once | 6.1 s |
| 1,000 connections, two cuts | 0.8-1.3 s | At once | 1.6 and 0.8 s once ports were open; 1.8 s for one that waited for a connection |
| The same, killed and warm | 0.3 s | At once | 0.55 s |

No answer was wrong. Eight leases were lost in the first run, which had five cuts in three minutes, one restart on 1a11b0e and one without summaries. None was in the later two.

Much of the longest wait is not the disk, since a warm restart has it too. Clients retried at up to 200,000 a second, and two VMs' kernels had each resent over 60,000 segments by the end of the second run. What the disk adds was seen in
goroutine dumps: a cold replica passes its reads to peers that are as cold, and those read up to 64 keys one after another, whether or not anyone still waits. That filled the queue for the disk. [cold-cluster](cold-cluster.md) takes it from there, and explains the leases.

### The engine's tests

| Required | Tests |
|---|---|
| A model with concurrent readers, pins, cleaning, shrinking, deletes, large values, swaps and restarts | `TestFileAgreesWithItsModel` (btree); `TestBackendMatchesAModel`, `TestConcurrentReadsEachSeeOneState` (backend) |
| A power cut at every write and sync, with torn and reordered sectors | `TestPowerCutAtEveryWriteAndSync`, `TestPowerCutAmongDraftsLeavesNoneOfThemOrAll` (btree); `TestPowerCutAtEveryStepOfReuse` (raftlog); `TestCrashPoints` |
| Real power cuts on separate machines | The runs above; not in CI |
| Flipped bits, and lost or misplaced writes, are never returned or sent | `TestEveryFlippedBitIsFoundOrHarmless`, `TestLostAndMisplacedWritesAreFound` (btree); `TestDamagedFileIsNeverSent` (backend); `TestLostWriteIsNeverBelieved` |
| Parsers are fuzzed | `FuzzRoot`, `FuzzManifest`, `FuzzTable`, `FuzzPages`, `FuzzOutline` (btree); `FuzzOverwrite` (format2); `FuzzOverwrite`, `FuzzFrames`, `FuzzSummary` (raftlog). CI runs only their seeds. The root's, the old file's and the summary's were added last, and ran for 25 s each |
| The three failures | `three_failures_test.go` (backend) |
| `defrag` and `compact --physical` | `TestCompactionFreesAValueAndDefragmentationErasesIt`; `TestPurgeLeavesNoTraceOfWhatWasDeleted` (btree) |
| Directories, backups and snapshots of 16c61bb convert whole | `TestStoredDirectoryReadsBack`, `TestRestoreKeepsEverything`, `TestBusyDirectoryServesAndDefragments` (backup); `TestFilesPassBetweenBuildsOneWay` |
| A crash or a full disk leaves the old file | `TestCrashPoints/conversion`; `TestDamagedOldFileIsNeverConverted` (backend) |
| Both versions agree on hashes, and a cluster upgrades under load | `TestRollingUpgradeUnderLoad`, `TestLongCommandsGiveTheFirstReleasesHash`, `TestNewBuildsDoNotOutvoteAnOldOne`, `TestOldBuildIsRefusedAndToldWhy` |
| Fixtures of the new formats | `backup/testdata`: `swapline-3`, `busy-3`, `directory-3` and `directory-3-log-2` |

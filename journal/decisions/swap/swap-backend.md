# The swap, inside the backend: one view, one writer a file

**Status:** current.

## The problem

A file is replaced while reads, batches, compaction and defragmentation use it. etcd hands the new file to six
holders in turn, under locks that those jobs also take. Its public bugs (`known-failures.md`, entries 1 to 7) are all
about that order or those locks. The aim was an install with no order to get wrong.

## What was built

`Install` replaces one pointer under a mutex that is never held across I/O. In five swaps of 0.7 to 1.6 GB, three on separate
machines and two on a shared one, publishing took 11 to 33 µs. Committing (rename and directory sync) took 0.7 to 1.3 ms,
and 10 ms once on the overloaded shared machine.

| Question | Options | Choice |
|---|---|---|
| A flush ends while a batch is open | Hold a lock from `Begin` to `Publish`; let the batch carry the flushed changes again; replay the batch's writes | Replay. The lock would make the flusher wait for the applier. Carrying changes again would bring back records that the same flush had compacted away, behind the sweep's cursor, for good. |
| Where defragmentation runs | Its own goroutine on a pinned commit, catching up from a backlog; steps by the flusher | The flusher. The first needs a long pin, an unbounded backlog and a hand-over lock. The flusher copies 4 MB between flushes and repeats each flush on the copied part, so the copy is exact when the last piece is in. |
| Defragmentation against an install | One lock round both renames, as etcd now has; numbers | Numbers. Each takes the next generation number and renames without a lock. A copy gets none after a snapshot has one, and one that renames late has the lower number. |
| Who reads the file | bbolt's cursors on a shared transaction; a page reader of our own | Our own, about 300 lines. See below. |

Only the chosen column was built. The others were dropped on these arguments, without measurements.

## Why the backend reads pages itself

bbolt stays unforked and makes every write. Its reader could not meet three needs:

- A branch page that points to itself overflows the stack, which Go cannot recover from. The replica would crash again
  at each start. A page walker was needed for verification anyway.
- A checksum on each entry does not catch a flipped key that sends a search past the entry: the answer is "not found".
  The reader proves absence by checking the entries on both sides.
- It has to know which page it is about to touch (`pins-and-cold-files.md`).

The flusher looks each key up with this reader before bbolt follows the same path. That lookup also yields the old
checksum, for a running sum in the header that exposes a lost write. The price is a tie to bbolt's file format 2.

A point read allocates nothing. With pin and release, over 40,000 of 200,000 entries, it took 1,761 ns on one core, and
547 and 273 ns a read on 4 and 8 (a busy shared machine).

## Each test fails without its safeguard

Each change was made once, and the test run with a 3 s watchdog.

| Safeguard removed | Test | Failure |
|---|---|---|
| A late flush of the old file may publish | `TestSwapLosesNoBatchToTheOldFile` | "at index 2100 with floor 1150, the history breaks at revision 1150" |
| `Install` waits for the old flusher | `TestSwapNeitherWaitsForCompactionNorInheritsIt` | "still waiting for the swap" |
| The new file is swept by the old floor | the same | "with floor 500, the history breaks at revision 500" |
| `Pin` copies the overlay | `TestSwapUnderScansStallsNoReadAndCopiesNothing` | "each read allocated 24593 bytes" |
| `Install` waits for pins | the same | "still waiting for the swap" |
| The old file is retired under its pins | the same | "the file is cut short or unreadable" |
| A defragmented copy may commit after a snapshot | `TestDefragmentationCannotCommitAfterASnapshot` | it succeeded, with the higher number |

The first test at first failed only by a leftover file and then hung in `Close`. It now checks the data first, and
`Close` has a time limit.

## Flushing

`BenchmarkLayout/write` in `internal/state`: 1 KB values, 200,000 keys, with compaction.

The first profile was flat. Of the flusher's 19 s, bbolt's commit took 9.5 s (4.3 in `pwrite`), its puts and deletes 3.5
and our lookups, checksums and copies about 4. The applier spent a quarter of its time searching overlays for keys that
were not there. Three changes went in together (ef39339): writes are prepared on other goroutines, a sorted run of keys
reuses its leaf, and a 32 KB filter answers most overlay misses.

| Writes/s, two runs on a quiet 8-core VM | Before | After |
|---|---|---|
| Skewed | 79,000 and 89,000 | 117,000 and 102,000 |
| Uniform | 46,000 and 46,000 | 54,000 and 52,000 |

What is left is bbolt's one thread writing one page at a time.

| Flush period at 6,000 writes/s | 0.25 s | 1 s | 4 s |
|---|---|---|---|
| Bytes written for each write, skewed | 3,317 | 2,000 | 1,419 |
| The same, uniform | 11,526 | 5,192 | 2,231 |

One second stays. Four would hold four times the overlay in memory, for 29% fewer bytes on the skewed load.
[deferring-scattered-changes](../storage/deferring-scattered-changes.md) measures this again with four million keys.

A wrong guess: that compaction's share of a commit could be budgeted in bytes of keys. Old versions are scattered, so
each removal costs a 16 KB page, and a heap profile showed 134 MB of page buffers in one commit. Removals are still
planned together, which keeps neighbours in one commit, but are written at most 512 leaves at a time (ad33c8c; now 1,024). The
benchmark's largest live heap fell from 376 to 185 MB. The table above is from before that change. The one timing after
it was on a machine with a load over 100 and decides nothing: 8,000 against 13,500 skewed, and 5,100 against 4,600 uniform.

Background work rests as long as it has worked, which made defragmenting an idle 190 MB file take 3.9 and 4.2 s.
Resting only while writes arrive made it 2.0 and 1.8 s (a busy shared machine). The later steps are in
[every-feature-beside-etcd.md](../../measurements/every-feature-beside-etcd.md).

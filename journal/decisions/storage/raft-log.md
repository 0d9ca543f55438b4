# The raft log: cheap syncs, and telling a torn tail from damage

**Status:** current.

Every write waits for a log sync on a majority, so the sync sets write latency. The log also holds a
voter's promises. If recovery cuts off a synced batch by mistake, the replica forgets a vote or an
acknowledgement, and nothing else can notice.

All figures are from a shared 32-core virtual machine with ext4 (no journal) on a virtio disk.

## Why no library

| Candidate | Why not |
|---|---|
| `tidwall/wal` v1.2.1 | It has no checksums, so it cannot tell a torn tail from damage, or see damage at all. |
| `hashicorp/raft-wal` v0.4.0 | Its README calls it experimental and says that reads do not check checksums. It stores another raft library's types, and keeps term and vote in a second store, which is a second sync. |
| etcd's `wal` | It is in the server module, which the product does not import. It is replayed into memory and has no reads by index, and we keep 512 MB. |

None of them records a file's identity, which is how a restored copy is caught.

## Making the sync cheap

One write and one `fdatasync`, median of 150-400, in two runs:

| The file is | 1 KB | 16 KB | 256 KB | CPU at 16 KB |
|---|---|---|---|---|
| appended to | 172, 195 µs | 266, 245 µs | 437, 351 µs | 160, 134 µs |
| `fallocate`d | 103, 125 | 269, 257 | 447, 328 | 151, 150 |
| filled with zeros | 99, 126 | 128, 103 | 186, 168 | 92, 57 |
| zeros, `O_DIRECT` | 101, 99 | 117, 95 | 181, 140 | 62, 55 |
| zeros, `O_DIRECT` and `O_DSYNC` | 104, 105 | 113, 93 | 191, 183 | 56, 52 |

`fallocate`, which etcd uses, gains nothing once a batch reaches a new block: the extent still has to
be marked written. Zeros halve the time. `O_DIRECT` adds about a tenth, but a follower that is catching
up would then be fed from the disk and not the page cache. We chose zeros.

Zeros double what is written, so a background goroutine writes them at no more than 40 MB/s. If the
next segment is not ready, the writer appends past the end of the present one. That one rule also
covers a burst, a shortage of descriptors, and a disk with room for a batch but not for a segment.
Segments double from 256 KB to 16 MB, so an idle replica holds 256 KB.

Reusing old segments would avoid the zeros. We did not build it [until later](reusing-the-log.md): recovery relies on unwritten space
being zero, and reuse starts only after the first 512 MB.

`BenchmarkSync`, which syncs flat out and so competes with the filling (load average 8):

| Batch | Mean | Rate |
|---|---|---|
| 1 x 1 KB | 169 µs | 6 MB/s |
| 16 x 1 KB | 285-294 µs | 56 MB/s |
| 256 x 1 KB | 632 µs | 415 MB/s |

The last two rows outrun the filling, and pay the price of appending.

## Torn or damaged

"Stop at the first bad record" turns a flipped bit into silent loss. "Refuse any bad record" does not
start after a power cut. A bad frame counts as damage if any of these holds, and otherwise as torn:

1. **It has no blank sector.** A power cut leaves each sector new or zero, never wrong. This catches a
   flipped bit in the very last batch. The frame's header has its own checksum, since a flipped length
   would otherwise reach into the zeros and look torn.
2. **A later batch follows it.** A batch is written only after the one before is synced. Header
   checksums are salted for each segment and offset, so a client's value cannot pose as a batch.
3. **The `marks` file says that it was synced.** The number of each batch is written there after its
   sync, with no sync of its own. This catches a zeroed or truncated tail and a missing last segment.
   A marker after the batch would be wiped by the same damage, and one in the segment's header would
   add a second page to every sync.

What is left: the last batch is zeroed or cut short, *and* the power failed before the kernel wrote the
mark back (up to about 30 s). Only the counter that peers remember can expose that.

Three details came from asking what a second crash would find:

- A write that fails with ENOSPC may leave bytes behind. A shorter retry would be followed by them, and
  rule 1 would call that damage. So the retry first truncates and syncs.
- A killed process leaves its last batch in the page cache. The next run shows it to raft, which may
  acknowledge it, so `Open` must sync it. After a failed fsync the pages are marked clean, so `Open`
  writes them again first.
- An ENOSPC from `fdatasync` must not look like the one from `write`, which can be retried.

## Opening, and memory

`Open` reads and checks all of the log. For 512 MB that takes 128-140 ms warm, and 360-404 ms with
the guest's page cache dropped (`BenchmarkOpen512MB`). An index in each finished segment would skip
this, but damage would then be found later, in the middle of feeding a follower. On a disk that reads
250 MB/s, a cold start pays 2 s for this choice.

Memory holds the start of each term, one 32-byte span for every 32 KB of log (0.5 MB for 512 MB), and
the newest 4 MB of committed entries, with all later ones. An offset for each entry would take 40 MB with 100-byte entries.

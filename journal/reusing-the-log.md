# Using the log's segments again, and starting without them

## The problem

The [log](raft-log.md) filled each new segment with zeros, so that a sync changes no metadata and recovery can tell a torn batch by its blank sectors. That doubled
what it wrote: 18 MB/s for 9 MB/s of entries, nearly as much as the storage file's 23. A start also read and checked all 512 MB. On a volume of 125 MiB/s
that kept every replica's ports shut for 5 s after a power cut.

## Making old sectors blank

A torn batch in a reused file has old bytes where it used to have zeros. Recovery would call those damage, and after a power cut every voter would set its disk aside.

| Option | Verdict |
|---|---|
| Stop at the first bad frame, as logs with an epoch in each record do | A flipped bit in the last batch would silently drop a synced write |
| Punch or zero the range with `fallocate` | The blocks become unwritten, and each sync then writes metadata. That [took twice as long](raft-log.md#making-the-sync-cheap) |
| Keep a checksum of each old sector in the header | Frames stay contiguous, but the whole file must be read before each reuse. Not built |
| A random stamp in each sector; any other means blank | A flipped bit in a stamp would look like a torn write. Not built |
| **A stamp that checks itself: the segment's number, and a check of that and the sector's place** | Chosen. It costs 1.6% of the bytes |

So a sector is this segment's, another segment's, zero, or wrong. Only `sector.go` knows that. The rest of the package sees frames and zeros as before, and
its three rules for damage are unchanged. Format 1 has arbitrary bytes where stamps go, so its files are never reused.

A file keeps its birth time and inode through a rename, and each new header records them again, so a restored copy is caught as before.

Writes are padded to the end of a page. Otherwise the first write to an old page that has left the cache would wait for a read of it. That was reasoned, and not measured.

## Starting without the old segments

| Option | Verdict |
|---|---|
| Read each segment's first frame, and index the rest on demand | Raft asks for terms under its lock, and a later batch can replace entries in any earlier segment. Both need every frame's position |
| An index at the end of the segment | It breaks the rule that all after the last batch is blank, and needs its own crash cases |
| **A summary in a file of its own, which is only a shortcut** | Chosen. If it is torn, stale or missing, the segment is read |

A summary is the segment's frames without their entries, joined into runs of 32 KB, so a start applies it with the same code as frames. It is written once a later segment
has a durable batch, since until then a restart may append to this one again.

The price is that damage inside an old segment is found when it is read, as damage that happens after a start always was. The newest 48 MiB are still read:
a torn batch is there, and so is what the applier needs first.

## What each gained

`BenchmarkSteadySync` (330 syncs of 27 KB a second) and `BenchmarkOpen512MB`, three times each in turn, on a 4-core VM that ran nothing else. The build before is 1a11b0e.

| | Before | After |
|---|---|---|
| Bytes in write calls, over bytes logged | 1.86 | 1.10, of which 0.08 is padding |
| A sync, with encoding | 590, 746, 788 µs | 776, 590, 1,507 µs: no gain shown |
| A start reads | 620 MB | 57 MB |
| A start takes: warm; cold | 104-114; 302-385 ms | 22-29; 47-63 ms |
| From a start to serving, five VMs at 125 MiB/s after a power cut | 4.8-5.1 s | 0.8-1.3 s |

A whole replica with 6 GB at 6,000 writes a second now has its device write 34 MB/s. The costs are up to 48 MiB more on disk, and one more small file and sync for each segment.
The first start after an upgrade still reads everything (5.0-5.4 s on those VMs), as there are no summaries yet.

## Checks

`TestPowerCutAtEveryStepOfReuse` fails the disk before and after each of fifteen steps, and keeps a random half of the unsynced sectors. The crash-point suite strikes a real server during a reuse.
Five VMs had six real power cuts of all five at once, with no wrong answer and no disk set aside. Those logs had stamps and summaries, but were still trimming segments of format 1,
so no real cut has struck a reused file.

## Wrong guesses

- **That a sector with a bad stamp should read as all ones.** That hid any frame header in it. With the two sectors before the last batch zeroed, the last batch was no longer seen,
  so the one before it looked torn and two synced batches were dropped. `TestLossesAreDamage` caught it. Now only the sector's first byte is flipped.
- **That the first measurement showed reuse failing.** It gave 1.48, as it still included the zeros for the files that make up the pool.

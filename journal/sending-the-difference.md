# Sending only what is missing

## The problem

A replica that was away for ten seconds was sent the whole file, and already held 98% of it. That cost the donor's link, both ends' CPU for
compression and TLS, and on a slow link all of the time.

## The design

Records never change, have the same ID on every replica, and are only ever removed. So a replica whose newest record is R holds every record
up to R that the donor still has. It says R in its request.

| Option | Verdict |
|---|---|
| A list of live records, from which the receiver lays out a file of its own | [The study's](extents.md#the-options) prototype. It needs a second builder, a second way of resuming, and a digest that ignores layout. A mismatch shows only at the end, and wastes all of it |
| Commit the difference into the old file | The least work, but the swap would no longer replace a file |
| Clone the old file's extents (reflinks) | Measured below, and not built |
| **The same image, with outlines** | Chosen |

An outline is an extent's table and an xxHash of all its bytes. The receiver copies the records from its old file, and compares the digest. So the
file is byte for byte the one that would have been sent, and staging, verifying, resuming and every crash point are those of a whole file.
The price is that the donor still reads and checks everything, and that the index is always sent.

**Doubt** costs little for the same reason. The receiver resumes at that offset, and asks for a megabyte whole, twice as much each further time.
One bad record costs one reconnection. A file from another cluster costs about thirteen at 8 GB, and then comes whole. Damage that is found this way is logged, and does not
set the disk aside: the file is on its way out.

**Choosing.** From memory, filling in is cheaper than receiving on any link. From disk it competes with the writing. No threshold could tell which is
slower, the disk or the link, so a receiver whose reads wait for the disk times each way for 2 s.

## Figures

Bytes on a slow link, from `BenchmarkSending` in `internal/state`: 4.2 million keys, 6 GB of the bench's values, Zipf writes at 6,000 a second. Three runs agree within 1 MB.

| Away | S2 | Zstandard | Goal |
|---|---|---|---|
| The whole file | 3,297 MB | 2,301 MB | |
| 1 minute | 240 MB | 177 MB | |
| 10 minutes, with ten seconds of history | 777 MB | 557 MB | 1,000 MB |
| 10 minutes, with two minutes of history | 1,245 MB | 892 MB | 1,000 MB |

The last row is why a donor [now uses Zstandard](what-limits-a-transfer.md#compression) when the link is the limit.

Seconds for a file of 2.1-2.2 GB, after a few seconds away, one run each. The separate machines are small virtual ones, and their link is a tunnel.

| Link; the receiver's disk | Whole | Difference | Difference, with the old file not in memory |
|---|---|---|---|
| Loopback with TLS, on six busy cores; in memory | 3.6 | 2.0 | |
| About 45 MB/s; 125 MiB/s | 22.2 | 16.6, which is the disk's limit | 22.6: it tried, and went back to whole |
| 25 MB/s at 30 ms; 125 MiB/s | 32.0 | Not run | 27.5: it tried whole, and came back |

It was never clearly slower, so it is always tried. It sent 31-41 MB in the first two rows. The local copy and the missing records take turns, so where they are equally slow
it takes up to twice what overlapping them would. `swapline bench --whole-files` still times the worst case.

## Wrong guesses

- **That records are the same everywhere.** A key that was created again after a compaction linked to its deletion only on replicas whose sweep had not got there. No read and no hash sees
  that link. It was found by reading, before any run. Now no replica makes it. Records that the first release wrote may still differ, and each costs a detour.
- **That the fault tests would not notice.** Nearly every test of a slow transfer filled the store first and cut the replica off afterwards ([test-changes](test-changes.md)).
- **That the least rate could stay in bytes.** An outline of large values is 50 bytes for a megabyte, so a healthy donor would have seemed to trickle. Each outline now counts as progress.

## Reflinks

XFS on a loop device, a 4.2 GB file, three runs on a busy machine. Times include the sync.

| | Seconds | In the page cache afterwards | A random read afterwards |
|---|---|---|---|
| Copy | 2.5, 5.2, 29 | All | 2-4 µs |
| Clone the file | 0.01 | Nothing | 51-79 µs |
| Clone 4,000 extents, one by one | 0.13-0.14 | Nothing | 30-37 µs |

A clone shares blocks and not cached pages. The replica would swap at once, onto a file that is entirely cold, and then have to read as many bytes as
the copy writes. On a volume of 3,000 IOPS that is the minute of forwarded reads that it had meant to save. Cloned extents also keep the old file's layout and dead
records, so the digest and the resuming above would not apply, and ext4 has no clones. It would win where the file is far larger than memory.

# Writing a large value once

**Status:** current. Nothing was built, and the gain is real. [Letting the file lag](letting-the-file-lag.md) does without the second copy for the length of a slow spell.

## The problem

With large objects at 100,000 machines, a replica logs 67 MB/s and writes 72 to its file. Five of them share the benchmark's disk, which takes about 480 MB/s in all while it is in [its slow mode](sharing-the-disk.md).
A swap brings that mode on. Four healthy replicas then need 556 MB/s, before the returning one has any.

## What one copy would gain

A temporary build kept the logs in memory, so that the disk got each value once. That is the most that any design could gain. One run each, through a swap:

| The disk | Write p99, steady; after the return | Caught up | Held |
|---|---|---|---|
| Shared | 156 ms; 3.6 s | Not in 60 s | No |
| Shared, on another machine | 27 ms; 2.5 s | 29 s | No |
| Shared, with one copy | 16; 23 ms | 21 s | Yes |
| [A volume of 250 MB/s each](a-volume-for-each-replica.md), with two copies | 43; 68 ms | 60 s | Yes |

So the second copy is what stops 100,000 machines on one shared disk, and not on a disk each. At 250,000 machines two copies are 350 MB/s for each replica, before any swap.

## Options

| Option | Why it was not built |
|---|---|
| The file points into the log | The file alone would no longer be the state. Copies, images, the cleaner and the scrub would all need the log, and trimming would need a cleaner of its own |
| The log points into the file | The best of these. The log's writer would put large values into free extents, and records would name them. But a sync then spans two files, a start must reserve what the log names, and a swap or defragmentation must carry over the unapplied values. The tools that salvage a log read no file |
| Write the value where its record will be | The record's header is known only once it is applied. Adding it rewrites a page that the log has synced, at a request for each value |
| Clone the log's blocks into the file | ext4 cannot. Elsewhere it is a transaction of the file system for each value, and leaves the value out of the page cache |

## A wrong guess

**That the slow mode limits only new blocks,** so that it would be enough if one voter held its log for the swap, and not four. The rates fit that as well: about 300 MB/s of new blocks.
But a steady Kubernetes run, whose logs reused their files, was held to 470 MB/s too. A run in which only the leader held its log stalled for seconds before the transfer had begun. It then lost its staged file, probably to a full disk.

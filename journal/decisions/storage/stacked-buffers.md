# Stacks of buffers, and short manifests

**Status:** current.

## The problem

On an aged file of 10 GB, the index cost 560 to 730 B for each write, and the manifest 60 to 130 more. A change to the index is about 40 B.
A volume of 250 MB/s leaves 440 B for the index and [the cleaner](brief-records.md) together, once an encrypted value of 900 B has gone to the log and to the file.

A group of about 70 leaves had one buffer, which every flush wrote again. If the leaves are *r* times as large as what one flush brings the group, the best that this can do is to write each change about √(2r) times.
That is why the bytes grew as the square root of the keys. Heartbeats have an *r* of about 17, objects among 6 million keys 280, and cold keys among 20 million 700 to 4,300.

## The options

A model of one group, with evenly drawn keys, gave these. The figures are how often a change is written, leaves included. In brackets is the buffers' mean size beside the leaves.

| | r = 17 | 280 | 700 | 4,300 |
|---|---|---|---|---|
| One buffer, as it was | 5.3 (0.14) | 23.5 (0.04) | 37.6 (0.03) | 94 (0.01) |
| One buffer, and the index written by eighths in turn. By the formula, with an eighth of *r* | 2.1 | 8.4 | 13 | 33 |
| A stack of 2 | 3.9 (0.30) | 11.1 (0.13) | 15.5 (0.10) | 29 (0.05) |
| 3 | 3.4 (0.30) | 7.8 (0.26) | 10.1 (0.19) | 17 (0.13) |
| **4** | 3.2 (0.30) | 6.5 (0.34) | 8.0 (0.32) | 12.4 (0.22) |
| 4, emptied at a quarter of the leaves and not a half | 4.6 (0.13) | 7.5 (0.15) | 8.9 (0.16) | 13.1 (0.14) |
| 6 | 3.1 (0.29) | 5.2 (0.33) | 6.2 (0.31) | 8.7 (0.31) |

| Option | Verdict |
|---|---|
| Write an eighth of the index in each flush, and recover the rest from the records | Not built. It is better only for heartbeats, and still grows as the square root. It holds 350 MB more of overlay, which the collector has to walk. A start would read eight flushes of records, and an image would need a flush of the whole index, or leave its receiver something to rebuild |
| A chain of differences on the disk, merged into one page in the cache | Not built. Readers would not change. But each flush would copy every buffer in memory, over 100 MB at 20 million keys, and the cache would hold two of each |
| Compress the pages | Not built. Entries are mostly revisions and random names, and every leaf that is not cached would have to be unpacked |
| **A stack of up to four buffers** | Chosen. Every commit is still a whole index, so starts, swaps, backups and the scrub work as before |

The rule is the old one, applied at each level: a buffer is merged down once the places above it have each cost as much as rewriting it would. Waiting twice as long was 0 to 8% worse in the model.
An entry records the weight that it hides *below its own buffer*, so a count adds the buffers up without merging them.

Every lookup passes through the buffers, so they have to stay in the cache. They are emptied early if they would take over two fifths of it, but never earlier than a single one would be.
A key is hashed once for all of them, and their slots are fetched side by side.

## The manifest

It has a bit for each record, 4 MB at 20 million keys, and every commit wrote all of it. Between two compactions hardly any of those bits change.
So under a heavy load a commit now lists only the extents that differ from the last whole manifest, until such short ones have cost as much as that did.
A light load still writes whole ones. A base stays where it was written, so it could keep a file from being cut short, and the disk is idle then anyway.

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

## Measured

`BenchmarkFleet` in `internal/node/apply` gives one replica's engine the Kubernetes scene's writes, with no log. It ran on four cores of a busy machine, with its file in memory, so the bytes can be trusted and the times only roughly.
Values are encrypted. Each row is one run: aged flat out by 24 million writes, or 15 million beside 20 million keys, and then at the fleet's rate for 30 s before and 60 s after.

| Bytes for a write | Records | Leaves | Buffers and branches | Pages moved | Manifest | Records moved | All but records |
|---|---|---|---|---|---|---|---|
| 6 million keys, 10.6 GB, 89,000 a second: before | 1,043 | 283 | 262 | 18 | 58 | 490 | 1,111 |
| After (a5edcd1d) | 1,020 | 72 | 137 | 17 | 10 | 308 | 543 |
| With [the better guess](brief-records.md#a-better-guess), flat out, from 30 to 42 million writes | 1,020 | 70 | 128 | 12 | 10 | 200 | 418 |
| The same file, then 80 s at that rate on a modelled volume | 1,017 | 68 | 121 | 11 | 9 | 218 | 427 |
| With real values, after 30 million | 378 | 69 | 117 | 10 | 11 | 64 | 271 |
| 20 million keys, 12.3 GB, 44,500 a second: before | 932 | 340 | 309 | 79 | 129 | 330 | 1,186 |
| After (a5edcd1d) | 909 | 75 | 136 | 32 | 28 | 82 | 353 |

So the index no longer grows with the keys. The first file took 18.9 GB in each run with encrypted values, and 16.7 with real ones. The second took 22.0 and 21.5, since ageing flat out earns the whole leeway.
The cleaner's column is not settled in the second file: its cold keys are written once in 70 minutes, and a model of it at 35% garbage rose to 350 B, against 430 with one heap.

The modelled volume had 158 MB/s, which is what the log leaves of 250. The slowest 1% of the applier's batches were 48 ms late there, and the last 115 ms.

The log adds about 1,050 B to an encrypted value of 900 B, going by the fleet's runs, and 141 B to a real one. That makes **about 2,440 B and 790 B,** against targets of 2,400 and 1,000, and goals of 1,600 and 700.
So the first is missed by a little, and only with garbage of three quarters of the live bytes.
Two copies of an encrypted value are already 2,000 B, so its goal needs the value to be written once.

**It saves no CPU.** With a million keys and previous values, a write took 15.2 and 16.4 µs before, and 17.3 and 16.6 after. Fewer leaves are written, but lookups try more buffers and two heaps.
That run also showed a mistake: with so few pages, flushes stopped growing, and the applier waited for a small overlay during each sweep. They now grow while pages are a sixteenth of the changes, and not an eighth.

The price in space is that entries which buffers hide count as in use. They are about 0.3 of the leaves under a heavy load, until the quota or `defrag` empties the buffers.

## The whole fleet beside 20 million keys: not held

One run of `many-keys` at 250,000 machines (91f4f446), with three replicas on one disk, since five do not fit. No answer was wrong of 23 million, and the returning replica caught up in 58 s, writing 305 MB/s.
But the steady write p99 was 1.5 s and the read p99 246 ms, and 30,000 writes were refused. A replica wrote 40 MB/s of log and 55 of file.

The cause is not known. The machine was new, so its files grew into memory that had never been touched, and its host kept 7.5 processors waiting. Three replicas also carried the reads and watches of five.
One engine alone takes these writes with three quarters of a core. The next run should write the machine's memory first, and take profiles.

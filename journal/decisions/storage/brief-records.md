# A heap for brief records, and room for garbage

**Status:** current.

## The problem

On an aged file of 10 GB the cleaner copied 330 to 530 B for each write. Records lay in the order of their revisions, so a third of each new extent was heartbeats,
which are dead 20 s later. The only way to get that room back was to copy the objects between them, most of which then died of themselves a little later.

## What was built

A file of format 4 has two heaps of records. A record goes to the brief one if it is expected to live for fewer revisions than a third of the file's live records.
Brief extents mostly empty by themselves, so the allowance of garbage goes to those that do not. The cleaner chooses among both by the same score.

Each file guesses for itself. Records keep their IDs and bytes, so hashes and outlines do not notice. A lookup tries first the heap that is denser at that revision, and a scan merges the two.
A flush of under 2 MB of records uses one heap, so a light load pays nothing.

At first a record was expected to live as long as the one that it replaced.

| A quarter of the size, flat out, with garbage of 73% of the live bytes. Copied for a write, in the last 4 million of 10 million | 1.5 million keys | 5 million, nearly all cold |
|---|---|---|
| One heap | 414, 395 | 84 in the last 2 million |
| Brief under 0.04 of the live records | | 73 |
| 0.12, which is just under the heartbeats' period | 348, 336 | |
| 0.25 | 278, 222 | 41 |
| 0.4 | 298, 219 | |
| 1 | 308, 285 | |

The line has a cliff on one side and a gentle slope on the other, so it was put at a third.

## A better guess

A file takes several times its keys in writes to settle, which is a quarter of an hour at full size. So a model of the records and the cleaner's rule, at a sixteenth of the size, ran for 27 writes to a key.
It agreed with the engine to about a tenth where both ran. These are its settled bytes for a write, at 500,000 machines and 6 million keys, with garbage of 67% unless it says otherwise.

| | Copied |
|---|---|
| One heap; with garbage of 35% | 432; 756 |
| Two, by the last gap between the key's changes; with 35%; with 100% | 281; 532; 175 |
| Two, by the mean gap since the key was created; with 85% | 224; 164 |
| Two, by the key's true rate | 222 |
| The mean, unless the last gap is under an eighth of it; a sixteenth | 262; 247 |
| Three heaps, by the last gap; by the mean | 259; 186 |
| Two by the last gap, and other scores for the cleaner: the emptiest first, cost and benefit, or longer memories of deaths | 272 to 303 |

I had expected the score to matter, and it does not. The guess does: one gap between random changes says little, and the version and age that each header has give the mean for nothing.
But a restore that raises the revision would make every key look idle for good. So **the mean counts, unless the last gap is under a thirty-second of it.**
A third heap would save 40 B more, and was not built: each read of a recent record would have one more table to try.

## Garbage

What is left is the cost of any log-structured file: with evenly spread writes, garbage of 35% makes the cleaner copy 1.1 bytes for each that is written, and 70% makes it copy 0.45.
A heavy load already earned 20 s of its writes as leeway, up to half of the live bytes. It now earns a minute's, within the same half, but only while the memory can cache the file and the disk has room for a swap's second one.
That is a real price: at 89,000 writes a second, 10 GB of data may take 18 GB where it took 14.

Tripling the leeway also tripled how fast it fell. When other work halved one run's rate for a while, 2.3 GB became excess, and the cleaner copied 339 B a write where it had copied under 30.
On a full disk that would feed on itself. So the larger leeway now falls by at most 40 MiB a second, and a restart begins with the garbage that it finds.

Buffers now live for different times, so their heap has to be cleaned too. Letting it hold twice its live bytes, and not once, saved 10 B a write. The same for leaves saved 3, and was not kept.
A flush also owes the cleaner for the pages that it replaces, and not only for its changes.

| After a restart: a million keys, real values, the first 15 s at 44,500 a second; one run | Copied for a write |
|---|---|
| The leeway starts at zero | 360 |
| It starts at the garbage that is there | 120 |

## A long history, compacted at once

Five minutes of history at 250,000 machines make a file of 28 GB, which did not fit beside other work. With 150 s, the file had 14 GB, and one compaction removed 6.7 million revisions.
The engine ran at 44,500 writes a second for 90 s, from 20 s before that, on a model of a volume of 200 MB/s. The slowest 1% of its batches were 28 ms late, and the last 79 ms. The cleaner copied 9 B a write, since most extents died whole.

## A file of twice the memory

An earlier study evicted the file in turn, and found 0.33 reads of the disk for each write whose previous value is read. Here a temporary build counted the misses of a cache that evicts by use, and holds half of the live bytes.
It ran `BenchmarkFleet -previous` at an eighth of the size, flat out, in three phases of a million writes.

| For a write | Small reads | Bytes read by the sweep and the cleaner |
|---|---|---|
| Encrypted values | 0.20, 0.21, 0.22 | 1,065; 1,111; 1,605 |
| Real values | 0.18, 0.18, 0.21 | 935; 34; 126 |

That is 9,000 reads a second at 250,000 machines, three times what a default cloud volume gives. Nothing was changed for it. Two writes in five go to objects, about half of which were last written too long ago to be cached,
and no layout spares that read. So the file should still fit in memory. The latency of such a replica was not measured.

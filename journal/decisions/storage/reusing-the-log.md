# Using the log's files again, and starting without them

**Status:** current.

Figures are from a shared 32-core VM with one ext4 virtio disk, which others were using.

## The problem

The [log](raft-log.md) filled each new segment with zeros, at up to 40 MB/s, and later deleted it. With the Kubernetes fleet at 250,000 machines a replica logged 45 MB/s, so the zeros nearly doubled that,
on a disk that five replicas had saturated, and each deletion was a discard. A start read the whole log twice: 2.8 to 4.9 s for 2 GiB of small entries ([entry-digests](../membership/entry-digests.md)).

## Old bytes after the last batch

| Option | Verdict |
|---|---|
| A stamp in each sector, so that old ones read as zeros (b32ac4e) | It keeps the rule that a torn frame has a blank sector. It costs 1.6% of the bytes, a copy of each on the way in and out, and a second kind of offset |
| **A new salt in the header, and nothing else** | Chosen. Old frames fail their checksums, and the code that writes and reads frames is unchanged |

b32ac4e needed stamps because it never synced its mark, so the blank sector was all that told a flipped bit from a tear. Now a batch past the mark either was never acknowledged, or is
[covered by the proof of a disk](one-sync.md). So in a reused file any fault there counts as a tear. Three details came from asking what else the zeros had been doing:

- They showed that nothing was left of a torn batch. Its frames have the right salt, and could complete the next batch of the same number. So a start always cuts a reused file at the end of its last batch.
- They made a search for later batches cheap and sure. Old bytes are clients' values, and by arithmetic a header's 32-bit checksum could match in one start of several thousand. So there it takes a whole frame.
- They kept the pages in the cache. A write to part of an old page would wait for a read, so writes are padded to whole pages. That was reasoned, not measured.

A freed file is renamed, and deleted if no use is found for it in 5 s, but for the last. So the pool follows the load. It is only written to once the mark that disowns it is durable, and takes its new name only once its header is.

Segments used to double up to 16 MiB whatever the log kept. Now the next is half of what the log holds, or 200 ms of its load. That keeps a short log small, and lets the crash tests reach reuse.

## What a sync costs

One write and `fdatasync`, in turns, 300 of each. Median µs, and mean CPU µs:

| | 8 KB | 32 KB | 128 KB |
|---|---|---|---|
| New blocks | 599, 157 | 908, 211 | 1,161, 278 |
| **Reused** | 446, 116 | 510, 133 | 601, 163 |
| Reused, `O_DIRECT` | 391, 103 | 480, 125 | 648, 146 |

`O_DIRECT` gains at most 55 µs, and would have a replica that catches up fed from the saturated disk. It was not built.

While the log grows, at first or for a peer that takes a file, there is nothing to reuse. Above 20 MB/s new files now get no zeros. I had taken from an earlier study that large batches gain nothing by them, and the table says
otherwise. It stays because the filling cannot keep up there, and doubles the bytes just when a transfer needs the disk. The two were not compared under a full load.

A reused file kept the 512 KB folios of the bulk load that first wrote it, and the kernel charged each 9 KB batch 533 KB in `write_bytes`. The sync took no longer (272 and 379 µs, against 268 and 412).
Dropping the cached pages fixed the count, but cost 30 to 43% more CPU for batches of 130 KB. So new files are written in pieces of 32 KB.

## Summaries

A complete segment gets a file with its frames' heads, joined into runs of 32 KB, and each entry's fingerprint. b32ac4e's had no fingerprints. It is synced, or a power cut at full load would take every one.
It is only a shortcut, so a wrong one is passed over. A log whose last batch comes from a summary has lost a later one, and is damaged.

A start reads the newest 48 MiB. The rest is checked afterwards at 20 MB/s, so damage there sets the disk aside a little later. Until then it is as damage that came just after the start.

Opening 2 GiB, in 8.4 million entries, with their digests:

| | In the page cache | Evicted |
|---|---|---|
| Before, as timed in [entry-digests](../membership/entry-digests.md) | 2.8, 3.2 s | 4.0, 4.9 s |
| Fingerprints taken while the frames are checked | 0.94, 0.83, 0.81 s | 2.2 s |
| With summaries | 0.089, 0.092 s | 0.15, 0.20 s |

## Checks

Crash points strike each step of keeping, reusing and summarizing, on a real server. The log's model test upgrades at a random moment, and reopens from summaries. Tears keep old sectors in place of zeros (`reuse_test.go`).
No real power cut has struck a reused file.

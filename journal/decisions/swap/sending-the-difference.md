# Sending only what is missing

**Status:** current.

## The problem

A replica that was away for seconds was sent the whole file, compressed, though it held most of it. Compression was a quarter to a half of a transfer's CPU, on a machine that had none to spare.
b32ac4e had built a difference for 6,000 writes a second. The question was whether much is left to reuse at 40,000.

## The design

Records never change, have the same ID on every replica, and are only ever removed. So a replica whose newest record is R holds every record up to R that the donor still has, and it says R in its request.
For such an extent the donor sends an outline: the table, and an xxHash of all its bytes. The receiver copies the records from its old file, and compares the digest.

The file is byte for byte the one that would have been sent, so staging, verifying, resuming and every crash point are those of a whole file. The price is that the donor still reads and checks everything, and that the index is always sent.
If an outline does not fit, the receiver resumes there and asks for a megabyte whole, twice as much each further time. If the old file has to come from disk, it times each way for 2 s and keeps the quicker.

The entry of this name in b32ac4e has the designs that lost: a list of live records, committing into the old file, and reflinks. This port differs in four ways:

- The old file is pinned only while one outline is filled in, since [a slow applier](a-swap-that-ends.md) goes on writing to it.
- The request's new field comes last, so an older donor passes over it and sends everything. It needs no cluster version.
- The donor does not release extents as it goes. That saved a third of the file's growth there, and is left out with its changes to pins.
- There is no Zstandard, and no rule that follows the socket.

A key that was created again after a compaction linked to its deletion only where the sweep had not got there. No read or hash sees that link, but a digest does, so now no replica makes it. Records from earlier releases may still differ, and each costs a detour.

## Figures

`BenchmarkTransfer`: 792 MiB that compress to a fifth, both ends on four cores. Ranges of three alternating runs. "Held" is a receiver with every record.

| | Seconds | CPU-s | MiB sent |
|---|---|---|---|
| Loopback, all compressed, as before | 0.63-0.81 | 1.9-2.3 | 170 |
| Loopback, compressed within a budget | 0.46-0.63 | 1.4-1.7 | 750 |
| An unlimited network, with its larger budget | 0.57-0.69 | 1.8-2.1 | 460 |
| The same, held | 0.39-0.48 | 1.1-1.3 | 3 |
| 200 MiB/s | 1.16-1.17 | 2.2-2.4 | 235 |
| The same, held | 0.38-0.53 | 1.2-1.3 | 3 |

Under load, one run each, on a shared machine:

| | File | Sent | Transfer | Caught up |
|---|---|---|---|---|
| The Kubernetes fleet at 130,000 machines and half its data, 6.5 s away | 928 MB | 154 MB | 0.8 s | 1.15 s |
| 28,000 writes/s on three replicas and six cores | 1,142 MB | 214 MB | 1.7 s | 4.9 s |
| The same with `--whole-files` | 1,141 MB | 930 MB | 6.2 s | 10.3 s |
| Whole, and all compressed | 1,140 MB | 578 MB | 3.7 s | 7.7 s |
| Whole, with the first pacer; two runs | 1,141 MB | 1,010 MB | 3.3, 3.9 s | 6.6 s |

The 6.2 s is unexplained. It looks like [the pacer's fault](a-swap-that-ends.md#the-pacer-slowed-down-for-others-stalls), which was mended later. These runs show the difference's gain, and nothing about compression's.

What is left is about 1.5 CPU-s a GB, against a floor of about 0.75. Writing and write-back take a third, the donor's reading and checking a quarter, and filling in and reading back the rest. Each record's checksum is computed four times, and two of those could go.

## Compression

The donor compresses up to 128 MiB/s for each of its processors, which is about a quarter of them, and 64 MiB/s in all on loopback. The rest goes raw. So a slow link gets everything compressed and a quick one is filled, with no feedback from the receiver.

## Wrong guesses

- **That little would be left to reuse at the fleets' rates.** I expected a third. Four fifths was not sent: writes are skewed, and compaction takes the recent ones.
- **That on loopback it is cheaper to be sent the bytes.** The first port (9ee8e7b) asked for outlines only across a network. They took a quarter less CPU on loopback too.
- **That the new file should take the old one's pages.** In one full-size run the receiver spent 3.8 of 5 s inside `pwrite`, probably on pages that the virtual machine's host had to find first. 311a602 drops each old extent from memory once it has been copied.
  For 3.5 GB it took 3.2, 4.4, 6.0 and 2.6 s against 2.9, 2.6, 3.6 and 2.3, so it was removed. Slow pages did not show in those runs, and a machine with no room for both files was not tried. It might win there.

## Tests

Many tests slow a link to hold a replica in mid-transfer, after filling the store. They now run with `--whole-files`, so their loads and limits are as they were. The simulator, the crash points, torture and `TestADifferenceSurvivesInterruption` use the difference.

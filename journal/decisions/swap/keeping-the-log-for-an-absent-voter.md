# Keeping the log for an absent voter

**Status:** current.

## The problem

The log kept 512 MiB at most, which is ten seconds of the Kubernetes fleet at 250,000 machines. So a voter that rebooted always took a whole file.
It writes every byte of that, though it holds nearly all of them: 20 s for 4.4 GB on a volume of 250 MB/s, and then as long again to replay what came meanwhile.

## Options

| Option | Verdict |
|---|---|
| Always keep a log as large as the file | It costs that room and page cache for good, and keeps deleted secrets longer |
| Clone the old file's unchanged extents | Not built: see below |
| **Keep more only for a voter that was heard in the last minute, and only while that is under a third of the file** | Chosen |

Replaying a byte of the log writes about 2.3, so past two fifths of the file a swap writes less. On a quick disk the applier is the limit, and the two meet near a fifth. A third lies between them.
Once a voter lacks more, the log lets go of all of it, since a part is of no use. Every voter keeps it, from the others' reports, so a change of leader loses nothing. `--snapshot-count` turns this off.

One run each of the Kubernetes fleet at 250,000 machines, with encrypted values and [a volume for each replica](../storage/a-volume-for-each-replica.md):

| | Away | Caught up |
|---|---|---|
| With a file of 4.4 GB | 6.5 s | 46.5 s |
| From the log | 12.5 s | 10.0 s |

Files of under 1.5 GB gain nothing, since they keep a third already.

## Why not clone

- ext4 cannot, and it is the file system of every figure here.
- No extent is unchanged. Each replica cuts and salts its own, and an image drops their dead records. The receiver would have to clone its whole file and commit the difference into that, which is a second way to build and verify a file.
- A clone shares blocks, but no page cache. The new file would be cold, and reading it in takes the volume as long as writing it did. Until then each write with a previous value would cost a read, of which a volume has 3,000 a second.

All three are by reasoning.

# Damage to the log's last batch passed for a torn write

**Status:** fixed.

**Found by** a model-run test of the disks' vetting.

**How it showed.** A voter acknowledged a put and lost power. With one bit of that put flipped, or its batch zeroed, the next start
dropped the batch as never synced, and a linearizable read gave the older value.

**Cause.** Only `marks` can say that a last batch with a blank sector was once whole, and it was never synced while the replica ran.
A client's own zeros make a blank sector, so even a flipped bit got past the rule that a torn sector is blank.

**Fix.** `Sync` syncs the batch, then writes and syncs the mark, and only then returns. `Open` marks what it finds, since raft may
acknowledge that. A full disk at the mark fails the `Sync`, which can be called again. The format is unchanged.

| Option | Finding, by reasoning |
|---|---|
| Mask the frames, so that no written sector is blank | Needs a new format, and does nothing for a lost block |
| Sync the batch and its mark side by side | A power cut may save the mark alone, and a sound disk would be given up |
| Sync the mark on a sole voter only | Three voters lost the write too, with one of them down |

The keeper now has a descriptor of its own for `marks`. With one, its sync could take the report of a failure that was the writer's.

**Cost.** Two syncs in a row for each batch, where there was one. `BenchmarkSync`, one run each on a disk that others were using:

| Batch | Before | After |
|---|---|---|
| 1 x 1 KB | 234 µs | 769 µs |
| 16 x 1 KB | 540 µs | 873 µs |
| 256 x 1 KB | 3.7 ms | 2.8 ms, which shows the noise |

A log that an earlier release left at a power cut has the old doubt, for that one start. The second sync was [later moved](../../decisions/storage/one-sync.md) off the path of most writes.

**Test.** `TestAcknowledgedBatchIsNeverTakenForTorn` (raftlog, with crash points).

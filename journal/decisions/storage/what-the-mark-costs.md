# What the mark's sync costs, and what else the log does

**Status:** current. The mark stays as it is.

## The problem

Since e75c4629 a write is acknowledged only once [its mark is synced too](../../bugs/unnoticed-damage/unmarked-batch-is-lost-unnoticed.md).
With a separate load generator, that commit took the proxied fleet's steady read p99 from 10-13 ms to 98-164. The project's own scene went from 8-12 ms to 14-16. Do reads and keep-alives wait for that sync?

## Who waits

A temporary build could skip the wait for the mark, or add 10 ms to it. Three replicas on three cores of a busy machine played 8% of the proxied fleet, once each. Times are p50; p99, in ms.

| | Reads | Writes | Keep-alives |
|---|---|---|---|
| No wait for the mark | 12.0; 42 | 23.6; 74 | 32.3; 84 |
| As built | 11.3; 37 | 25.1; 70 | 33.8; 84 |
| 10 ms more for each mark | 12.8; 52 | 47.1; 100 | 55.3; 119 |

- **Keep-alives wait,** for as long as writes do. They share batches with writes, and the log has one order. A slow mark counts twice, since an acknowledgement first waits for the one that is running.
- **Reads do not.** A read's index is the leader's commit index, which needs no sync. But commits pace the leader's batches, so slower commits make larger ones, and a read waits for the applier to finish one. That shows in the tail.

The rise to 98-164 ms was not reproduced, since that generator is not at hand. A fleet near its limit would magnify the effect above, but that is a guess.

## Options

| Option | Verdict |
|---|---|
| One sync, of the batch and its mark together | A power cut can save the mark alone. That looks like a lost batch, and a sound disk would be given up |
| The mark in the segment's header, synced with the next batch | It halves the flushes under load. But an acknowledgement then waits for a larger write, and the loss of a file takes its mark too |
| A second copy of a small batch, synced beside the first, in place of the mark | The loss of either is mended from the other, so one round of syncs is enough. It would save a light load about 0.3 ms a write, and a heavy one nothing. It needs a new format. Not built |

## The log's bytes and processors

| In the Kubernetes fleet at 250,000 machines, with encrypted values | |
|---|---|
| Values, with the waves | 40 MB/s |
| The log | 48 to 50 MB/s, or 1,085 B a write |
| Of that, a compare-and-swap's two further copies of its key, and their tags | About 80 B |
| Frames that are tried for compression in vain | One in sixteen |
| The log's writer, with its syncs | 0.1 cores of a replica's 2.8 |

A command that names its key once would save 4% of a replica's bytes, and more with Kubernetes' longer keys. [Packing those frames](letting-the-file-lag.md#packing-the-keys-around-encrypted-values) now saves that.

The 2.2 cores that five replicas spent in the file system were not the log's. By one follower's profile, 1.3 read previous values for watchers, and 0.55 wrote the file.
Writing a megabyte took 1.8 ms into pages that the virtual machine had not used lately, and 0.2 to 0.4 ms otherwise.

## Wrong guesses

- **That the disk was the limit at 250,000 machines,** since it was 90% busy. Two thirds of that was 3,500 flushes a second, whose number falls as the disk gets slower. The late writes waited at [the gate for floods](../load/a-load-is-no-flood.md).
  The disk is the limit in [its slow mode](sharing-the-disk.md), which took 470 MB/s where five replicas need over 500.
- **That the two syncs hold both of a small replica's processors.** With syncs of 0.6 ms, `GOMAXPROCS` of 4 was no quicker than 2. The runs were noisy.

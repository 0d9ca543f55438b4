# The disk under the Kubernetes fleet at 250,000 machines

Release 6 holds 160,000 machines with encrypted values, and missed 180,000 with a write p99 of 401 ms. The shared disk was blamed. Where do its bytes go at 250,000, and do the writes wait for them?

**The disk's bandwidth alone does not stand in the way of a swap that is short.** The fleet's writes at 250,000 passed every gate on the real disk while it was quick, and on a modelled one that fell to 500 MB/s for the whole swap. **That is not the fleet held:** these runs had less else to do. Nothing was changed for this.

## The runs

Only twelve cores were free for five replicas. So the runs kept all of the fleet's writes and waves, but had a fifth of its reads, one watcher of five, no lists, no TLS, no distance between zones, and 30 s of history. The file had 4.5 GB.
The device's counters and each replica's metrics were read each second. There was one run of each kind, and no answer was wrong.

```sh
./swapline bench --scene kubernetes --plain --values encrypted --age 1 --history 30s --machines 250000 --reads 4000 --scans 0 --observers 1
```

The model is the [shared volume](../decisions/storage/a-volume-for-each-replica.md), with 0.2 ms for a request, and changed to fall from 2,500 to 500 MB/s a second after the return.

## Bytes

| MB/s, on the real disk | Steady | In a wave | The transfer, in a wave |
|---|---|---|---|
| One replica's log | 37 | 61 | 60 |
| All that one replica writes | 85-115 | 150-160 | 160 |
| The staged file | | | 660-1,090 |
| The device | 340-530 | 720-790 | 1,200-1,730 |

A replica wrote 2.6 KB for each write, of which the log had 1.0. Five need more than the slow mode's 500 MB/s even with no swap, so only [the files' lag](../decisions/storage/letting-the-file-lag.md) carries them through a spell.

## Waits

| | The real disk, quick throughout | The model, slow from the return on |
|---|---|---|
| A sync of the log before the fault, ms | Under 1, or 1 to 3 in a wave | |
| The same in the transfer | 4-5 | 10-14 |
| The same in the replay | 1 | 4-10 |
| Writes in the leader's log and not yet applied, at most. The window holds about 10,000 | 850 | 2,100 |
| The most that a file lagged, MB | 31 | 420 |
| Write p50; p99 from the return on, ms | 11; 80 | 30; 121 |
| Caught up, s | 4.8 | 16.6 |
| Cores that the replicas kept busy | 7.1 | |

In the slow spell a write's median is about two syncs of the log: the batch's and [its mark's](../decisions/storage/what-the-mark-costs.md). No sample found the window near full.

## What stands in the way

- **The lag has an end.** [With large objects](../decisions/swap/slowing-writers-for-a-voter.md#measured), whose files lag by 55 MB/s, it came 36 s into a spell. Syncs went from 15 to 120 ms within three seconds, the logs got half of what they needed, and writes were refused.
  This fleet's files lagged by about 28 MB/s, so by arithmetic its end would come after about 50 s. Only [writing a value once](../decisions/storage/writing-a-value-once.md) removes it, and that is a new format.
- **The real slow mode is worse than an even 500 MB/s,** or the misses at 180,000 had another cause. It charges 3 ms for each 2 MB that has not been written lately, and a swap's held logs are all such blocks. The real disk did not turn slow here, so this was not measured.
  A run with the whole minute of history, which often brings that mode on, needs 45 GB of disk. It was stopped for want of room.
- **The rest of the load was left out.** With it the replicas keep 15 cores busy or more, and the margin of the write p99 above is only a factor of two.

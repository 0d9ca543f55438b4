# Where a write's time goes

**Status:** replaced in part by [the extent engine](../storage/extents.md) and [the new applier](the-applier.md).

The goals are a p99 of 20 ms at the full load, and twice etcd's rate for writes alone. All figures are from five
replicas on one disk of a shared 32-core machine, at load averages of 25 to 40. Variants took turns.

## The profile

At the full load a write takes about 9 ms at the median, most of it the spacings that [save wake-ups](../load/wake-ups.md). The
tail is the disk: 97-99% of log syncs took under 4 ms, and a few took 16 to 64 ms. Reads, which need no sync, have no such
tail.

With writes alone no replica uses much over two cores. In 2 s a follower's applier was busy for 1.04 s, at 9.5 µs a
write: a third of that in the overlay's tree and a quarter looking up the key's last version, both mostly cache misses.
Its log synced for 1.4 s, and 23 of those 738 syncs took over 16 ms each. With the data in memory instead of on disk the
workload took 2.98 s against about 3.7 s, so the disk is worth a fifth, and the one applier is the next limit.

## What was kept

- **Staggered flushes** (`c10bcfd`). Replicas apply the same writes, so all five reached the limit for a flush in the
  same millisecond. That leaves no majority with a quiet disk, on separate machines too. Each flush now comes at a random
  50-125% of its limits. Writes alone took 3.57 and 3.67 s against 3.68 and 3.94 s. Write p99 at the full rates was 29 and
  24 ms against 27 and 39 ms. Both gains are near the noise.
- **Entries are encoded once** for all followers, where encoding and queueing them had been 8% of the leader's CPU, and
  **news of a commit is not acknowledged**, which is a quarter of a batch's raft messages (`b407250`). Their effect was
  not measured apart from other changes.

## What did not help

None of these reached main, as each is a few lines that lost outright.

| Writes alone, 200,000 | Seconds |
|---|---|
| As it is, four runs | 3.95, 4.05, 3.66, 3.54 |
| The applier publishes every 64 entries, so that replies leave sooner | 4.21, 5.25, 3.49, 3.34 |
| A batch of 32 leaves without waiting out its millisecond | 4.40, 4.14, 3.61, 3.62 |
| Both | 4.11, 3.65, 3.67, 3.84 |
| etcd 3.7.4, between those | 13.3, 9.23, 8.53 |
| Earlier: log segments not filled with zeros, which saves up to half of the log's bytes | 3.90, against 3.68 and 3.94 |

That is 2.3 to 2.4 times etcd in the two quieter pairs. etcd suffers more from a busy machine: its best on a quiet one was
6.7 s, which would make it 1.9 times.

| Full rates, 8,000 connections, three runs | Write p50 | Write p99 | Read p99 | CPU a request |
|---|---|---|---|---|
| As it is | 8.5, 9.0, 9.2 ms | 26, 25, 25 ms | 5.1, 5.8, 6.7 ms | 111, 119, 118 µs |
| The leader's batch leaves after 2 ms, not 5, once it has 16 writes | 7.2, 7.6, 9.7 ms | 28, 26, 34 ms | 5.9, 7.4, 26 ms | 128, 136, 132 µs |

I had expected the shorter spacing to take 3 ms off the p99 as well. It adds syncs to a disk whose stalls are the tail.
Flushing a third as much, three times as often, gave 42 and 35 ms against 58 and 68 ms while other programs were using
the disk, and then 94, 56 and 50 ms against 84, 34 and 52 ms.

Starting a flush's pages on their way while bbolt was still writing them, so that a log sync would queue behind less,
gave 113, 72, 68 and 47 ms against 74, 109, 47 and 61 ms. Other programs were using the disk then too, so a small gain
from either would not have shown. The write p99 stays a miss, at about 25 ms.

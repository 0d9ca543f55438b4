# History and the quota

**Status:** current.

At 6,000 writes a second the file grows by 10.5 MB/s. The default kept all history and the sample file an hour of it, so 8 GB of data
reached the default quota in about 14 minutes. With a quota of 32 MiB, four writers of one key stopped every other client in under a second.

## Options

| Option | Finding |
|---|---|
| A default retention | No time suits every rate, and it takes history from quiet stores that have room for it |
| Count the bytes of history | Exact, but the count would be new replicated state, or be lost at each start and swap |
| Above a threshold, compact a share every second | Live data above the threshold then loses all history with room to spare, and with it every paged list |
| Compact, wait for the sweep, look again | Waiting makes the leader's sweep unpaced, which is the burst that [pacing](pacing-the-sweep.md) removed. Kept for a full file only |
| **Compact an eighth each time the file grows into a 32nd of the room left** | Chosen |

The first four were set aside by reasoning, and not built.

The rule needs only the bytes in use and the floor. It starts at 70% of the quota. Where each step's growth is what an eighth of the
history holds, the history is a quarter of the room left. So it never shrinks to nothing while there is room, and a store that has
stopped growing loses no more. The leader looks before each batch of writes, since a small quota fills between two one-second chores.

If the file still gets full, writes that add data wait outside the log, for up to 3 s, while the leader gives up the rest in four steps.
The alarm follows only if that made no room.

## Measured

Three replicas on 7 shared cores, 1 GB of values, a quota of 2,600 MiB, 6,000 writes a second, and no retention. The quota is six times
smaller than the default for the same rate. One run on each storage engine, of
`swapline bench run --endpoints … --machines 2000 --reads 2000 --keep-alives 200 --scans 0 --compact-every 0 --fault none --steady 300s`:

| After | bbolt: in use | Revisions kept | Extents: in use | Revisions kept |
|---|---|---|---|---|
| 10 s | 47% | all | 38% | all |
| 70 s | 71% | 323,000 | 58% | all |
| 150 s | 77% | 281,000 | 69% | 556,000 |
| 250 s | 78% | 249,000 | 70% | 571,000 |
| 310 s | 86% | 156,000 | 70% | 563,000 |

In neither did any of 1.8 million writes fail, or a watch get cancelled. Write p99 and p99.9 were 49 and 467 ms on bbolt, and 20 and 45 ms on extents;
other work shared the disk. On bbolt the share in use was still creeping up at the end, probably as spared garbage aged the file. On extents it stayed
between 67% and 71%, and the file grew by 9 MB/s until then, which is the figure in the manual's rule.

## What was wrong at first

- The alarm was raised if the file was full after the last step. But writers go on as soon as there is room, so they can fill it again during
  each step. Found by reading: no alarm is raised now if any write got in meanwhile.
- One batch of small commands took a 256 MiB quota to 1,037 MiB. See [bounded entries](../writes/bounded-entries.md).

## A retention by count

It compacted whenever the count had been passed by a tenth, which with 1,000 revisions was every second. No paged list outlived that.
etcd compacts by count every five minutes, so a list there gets anything from no time to five minutes. Swapline now keeps five minutes
and the count before them, which is never less than etcd keeps, and is the same code as a retention by time. One real replica
with a count of 10 and 31 revisions had its floor at 21 after 340 s.

## Alerts

The old alert needed 85% for five minutes, and the last 15% lasts four. A forecast fires in time, but would also fire on every
store whose history is growing towards 70%. So it applies from 80%, or at any level on a replica that keeps everything.

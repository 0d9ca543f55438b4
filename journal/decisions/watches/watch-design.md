# Watches: one cursor each, and one goroutine that owns them all

**Status:** replaced in part by [cohorts](watchers-at-scale.md) and [groups](watch-groups.md).

## The problem

A replica holds 8,000 streams, nearly all idle, and applies 6,000 writes a second. Watches must go on across a swap with no
gap or repeat. etcd keeps watchers in "synced", "unsynced" and "victim" sets under the store's lock, and five of its public
bugs come from moving them between the sets at a restore. Two more come from progress and cancellations taking another queue
than events.

## What was built

- **A watcher is one number**, the next revision that it is owed, and a flag for whether that is behind the hub's head.
  Starting in the past, a slow client, a swap and a hub that fell behind the applier are all the same case: the flag is set.
  The code for a swap is "move the head, and flag whoever it passed".
- **One goroutine owns every cursor**, and does both live delivery and catching up. So the head stands still during a pass
  over history, and a watcher that reaches it is current with no lock and no second look. The price is that a pass delays
  live events, hence the bounds below. A cold file would delay them more; that was not measured.
- **Passes are shared.** A pass takes every watcher whose cursor lies in a window, indexes them, and scans once. They leave with
  one cursor. Windows go round like a lift, so a replay from revision 1 does not hold up a reconnect. 2,000 watchers behind
  after a swap take one pass (`TestWatchersShareThePassesAfterASwap`).
- **An interval tree** (a treap, with one node for each distinct range) matches keys. A single key is the range `[key, key\0)`,
  so there is no second structure. etcd's `pkg/adt` would have added a module and boxes each comparison's operands.
- **Events are encoded once** and shared. They travel in the response's unknown fields, which any protobuf marshaller copies
  out as they are, so no custom codec was needed.
- **No goroutine for an idle stream.** Output goes through a queue that starts a goroutine when it has work.
- **Memory.** A stream may always queue 16 KiB, and up to 1 MiB while all streams hold under 32 MiB. With only the shared
  limit, 32 clients that stop reading would have pushed everyone else to the file.

## Figures

`BenchmarkWrite`, 4 cores of a busy shared machine, one run. Each figure is one 1 KB write, from apply until every matching
watcher's response has reached a transport that does nothing.

| Matching watchers | Other watchers | Time |
|---|---|---|
| 1 | 0 | 23 µs |
| 1 | 8,000 | 22 µs |
| 1 | 400,000 | 33 µs |
| 8,000 | 0 | 14 ms |
| 40,000 | 0 | 72 ms |

An idle stream with one watcher holds 680-850 bytes in this package.

`swapline bench wide`, five replicas, beside etcd 3.7.4, one run each at a load average near 50:

| Workload | Swapline | etcd |
|---|---|---|
| One key reaches 40,000 watchers, p99 (median) | 168 ms (86 ms) | 434 ms (229 ms) |
| 4 watchers each replay 100,000 events | 0.83 s | 1.57 s |
| 1,000 watchers each replay 100 of 100,000 events | 0.83 s | 1.03 s |

## What went wrong

The last row was first 2.9 s against etcd's 0.78 s. A pass ended after 8,192 revisions or 4 MiB delivered, which assumes small
revisions. With 100 events to a revision and a narrow watcher, one pass walked the whole history, and etcd's Go client creates
one watch at a time, so each create waited for a whole pass. A pass now also ends after 8,192 events examined, or as few as 2,048 when few
watchers are behind. [by-component/watch.md](../../bugs/by-component/watch.md) has a later fault in the same place.

The hub costs 1.8 µs for each watcher of a broadcast, including a goroutine for each stream. A fixed pool of senders could save
part of that, but the socket write that follows costs several times more. In a profile of one replica with 8,000 watchers, that
write was 53-62% of the CPU, and starting goroutines and growing their stacks about 15%. Reusing goroutines through the `workers` pool
saved nothing that we could measure: 8.3, 8.1 and 7.2 s of CPU for 40 broadcasts, against 7.8, 7.6 and 7.8 s, on a busy machine. It
was dropped.

## Do the tests bite?

Six safeguards were removed one at a time. Five failed a test at once: progress for a watcher that is behind, a future start
revision across a swap, keeping a revision whole, parking ahead of the file, and the lease rebuild's race. The sixth, a watcher
that wants previous values and arrives during a fetch from a peer, passed, and now has a test.

## What the p99 of a broadcast measures

One replica on four cores had 8,000 watchers, and took 30 broadcasts. Its profile has 49% in writing to sockets, 8% in the
hub, and 11% in starting goroutines and growing their stacks. The p99 was 131 to 156 ms in six runs with seed 1, and 58 and 60 ms with seeds 2 and 3.
With so few broadcasts the p99 is the slowest of them, and their sizes follow the dataset's. All but one took under 75 ms. That
one was 48,000 bytes, or 384 MB for the replica to send, and one lap of the load generator then took 146 to 183 ms. So the
figure depends on the largest value drawn. The generator was left as it is.

# A review of watch groups, the shelf and the read path

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

This is a model-made review of the changes in [the-return](../decisions/watches/the-return.md), [watch-groups](../decisions/watches/watch-groups.md) and [where-reads-wait](../decisions/reads/where-reads-wait.md), at 9370245. The reviewing model wrote none of them.
It read all of `internal/watch`, the event encoder, the watch service, and what had changed in `serve/read`, `serve/admit` and `rpc`. It found no gap, repeat, early progress or event after a revocation.

## What it found

| Fault | How it showed | Fix |
|---|---|---|
| A request for excerpts now goes at its watchers' pace, and doubted streams are checked only by the next request. So one slow client's backlog silenced them, unless another watcher was current | By reading. With a backlog of 19 MB the doubted stream waited 3.8 s, and longer ones would add to that | Such a request gives up its turn to doubted streams, as it does to parked watchers |
| A large excerpt stayed on the shelf, and charged, if a blocked send still held it when the last stream closed. Nothing woke the hub again | By reading | The shelf has a timer while it is not empty |
| A batch of keep-alives was read while its timer changed it. The field was only copied | The race detector, in a torture run | It is read before the timer starts. Tests under `synctest` could not see it, since that clock orders the two |

Each has a test that failed before.

## What was run

The model test's clients never took an offer, seldom shared a group, and compared eight bytes of each value. It now compares whole values, and checks each response through its header's revision.
`TestGroupsFollowTheModel` adds like watchers, windows, fragments, shortages of memory and concurrent loans.

| Run | Outcome |
|---|---|
| That test, with 150 seeds. The same with the package's limits shrunk, so that three watchers are a crowd and bring their own index | Passed |
| Torture with the race detector, TLS, authentication and a read replica: 2 runs, 27 installs | Every promise held. One race, above |
| The proxied, Kubernetes and Tidewater scenes at a fiftieth of their size, on replicas with the race detector | No race, and none wrong of 569,000 answers. Gates on latency failed, on a shared machine |
| 24 new seeds of the simulator, and the scenarios on borrowing, also between releases | Passed |

One proxied run had 1,734 watches cancelled as compacted. Its replica was away for 11.8 s, and the scene keeps 10 s of history. With 40 s there were none.

## What was only read

Replies that are sent from an unnamed file fall back on memory if the disk is full, and take at most a sixth of its free space. A client that never reads keeps its file until the connection closes.
No run here filled a disk under one.

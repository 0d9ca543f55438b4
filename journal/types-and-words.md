# Types with one job, and words with one meaning

## The problem

A model-made review of 16c61bb found that short files hid large objects, and that *turn* had seven meanings.
A count of methods by receiver showed which types still had several jobs. `Replica`'s helper types embedded it, so each could reach every part.

## Types

| Type | Methods before | After | What left it |
|---|---|---|---|
| `replica.Replica` | 77 | 30 | `Leases`, `Members`, `Maintenance`, `Reporter`, `upstream`, `peerService`, `authGuard`, `housekeeper`, `lender`, `write.Requests`, `upkeep.Timekeeper` |
| `rpc.Stream` | 73 | 43 | `receiver`, `sender`, `runner` |
| `rpc.conn` | 52 | 44 | `pinger`, `headerReader` |
| `watch.Hub` | 53 | 44 | `permissions` |
| `read.Reader` | 47 | 39 | `Authorizer`, `PeerServer` |
| `torture.Workload` | 56 | 45 | `ballast` |
| `fleet.shard` | 54 | 44 | `closingCheck`, `scanner` |

`torture.Episode` keeps its 46, most of which are one fault each.

The parts of `Replica` name their dependencies, so raft's node or the follower is now built before them. Most stay in package `replica`,
because they join packages that may not import each other. The other splits are weaker: each part keeps or is given a pointer to the whole.

The parts of a stream are held by value, and take the stream as an argument, since a pointer in each would have made every call's allocation larger.
Padding alone took `Stream` from 504 to 528 bytes, past the allocator's size of 512. Reordering its fields brought it to 512.

`BenchmarkQuietConnections`, in ns for a call, run alternately on a shared machine. Both builds allocate 568 bytes in 3 pieces.

| | Before the stream's split | After |
|---|---|---|
| The old build first | 2,257, 2,302, 2,362, 2,626 | 2,508, 2,673, 2,833, 2,898 |
| The new build first, with `GOMAXPROCS=1` | 3,226, 3,423, 3,458, 3,574, 4,188, 4,520 | 3,231, 3,437, 3,486, 3,866, 3,873, 5,487 |

The first set was slower in every pair, and the second shows no difference beyond its noise. A quiet machine has not settled it.

## Words

Older entries of this journal use the words on the left. Flags, metrics, log messages and wire fields keep their names.

| Was | Is |
|---|---|
| turn | `cores.Yielder` and its time slice; a visit to a socket; rotation among helpers; the write token of a link |
| lap | A transfer's sample; the poller's pass |
| line | `admit.ReadyQueue`; `watch.EventConn` |
| loan | A donor's reservation; the file's handoff to a long command; a boost of processors. Only `watch` still has loans |
| pass | A step of a watcher's catch-up; `backend.Traversal`. The poller still makes passes |
| doubted stream | Suspended stream |
| errand, warrant, parcel | `LeaderRequest`; `AuthMode`; payload, frame buffer and stream batch |
| tender, doze, reprieve | Lag monitor, idle, grace period |
| inlet (of a link), twin, testimony (of a poll) | Inbound link, duplicate, poll answer |
| thrift, stake, chore, usher, sighting (of a revision) | Spacing factor, raced read, periodic task, dispatch, sample |
| mortal, soiled, baptize | Expirable, dirty tail, assign an ID |

## Code for versions that were never released

16c61bb answers `CallReadKeys` and always unpacks entries, so the fallback to single reads and the check of a voter's `Unpacks` are gone.
The greeting still sets that field, since 16c61bb looks for it.

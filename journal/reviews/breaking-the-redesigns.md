# Breaking the redesigns of memory, overload and the tree

**Status:** current.

A model that wrote none of the changes from cddefc10 to 6060663b tested them on real processes as they came, with its own checker. It found no lost write, stale read or wrong event, and no refused write that had applied.

## What ran

| Test | Size |
|---|---|
| Twelve soaks under faults, with watchers that come and go, lagging, empty and partial replicas, huge revisions, and peers of release 6 | 346,000 writes, 236,000 reads and 3.3 million events |
| 22 floods, some of them on c44954ff | 5.6 million writes acknowledged and 43,000 refused. Go's clients gave up their leases once, under overlapping faults on a majority |
| Four runs of `swapline torture`, with TLS and users | All passed |
| 88 earlier cases | All passed. One, of a flood, narrowly missed once on a busy machine, and passed on a later commit |

It ran no release 5, no power cut, and no delay in the network.

## Finds

The changes themselves caused all four, and no release had them.

| Find | Outcome |
|---|---|
| A borrowed huge revision ended at a compaction | [Fixed](../bugs/shared-queues/huge-revision-holds-up-a-lagging-replica.md) |
| Granting a permission again stopped a mirror for a whole snapshot of etcd | [Fixed](../bugs/following-etcd/token-outlives-its-password.md) |
| One degraded follower got 5% of a moderate load refused | [Fixed](../bugs/slow-or-silent-peers/degraded-voter-slows-writers-again-and-again.md) |
| With syncs of 100 ms, a flood slowed other users sixfold | Fixed for one flood. With two it is [fourfold, where it was threefold](../decisions/load/one-queue-for-writes.md) |

## The tests that were changed

It read every changed or deleted test, and found two weaker. A swap's bound on memory beside a standing fleet had lost its test, and the code had lost that bound: d3d0f7b2 restored both.
The test of floods on real servers now shows only the rule for bursts. e86459da added a simulated one for small floods, which had no second reader.

## Leads

- By reading: a mirror's new leader may count etcd's old changes of passwords, and so stall once. An election resets the allowance for slowing writers.
- After a pause of under 1 s, a voter that cannot gain gets no help until it swaps. One stayed 0.5 s behind for 40 s.
- With 256 MiB of memory, 25 of 40 writes of 10 MB were refused. At 10 Mbit/s, 1% of reads fail around a failure.
- Four small overloads missed the benchmark's gate of 5 s for the return of service, as did the build before.
- No gate of a fleet judges dials, so a run can be held though some time out.
- The case of default clients at a dark endpoint failed once on a busy machine, and was not traced.

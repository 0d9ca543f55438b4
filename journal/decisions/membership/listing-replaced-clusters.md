# Each cluster lists those that it replaces

**Status:** current. It replaces part of [which cluster a read replica follows](which-cluster-to-follow.md).

## The problem

A restore or `swapline accept` gives a store a new cluster. A read replica followed any cluster that was founded with data and had most of its voters' names and addresses.
But voters that are rolled back to an earlier restore look just like that. The read replica then moved the only copy of the later writes to `kept/`, and the voters served on without them. An expected-failure test showed it.

## Options

| Option | Verdict |
|---|---|
| Follow the cluster that was founded later, or starts at the higher revision | It fails under a wrong clock. In the model it also fails under perfect clocks, once an operator has chosen the earlier cluster again |
| Never follow: an operator empties each read replica | Safe, but the voters would still serve without the writes, and each restore would take a visit to every read replica |
| Follow a cluster whose epochs include one's own | A second restore of one backup is then never followed, and epochs are forgotten after 1,024 elections |
| **Each founding lists the clusters that it replaces** | Chosen. No clock enters, and each entry of the list is an operator's word |

## The rule

The list is in the storage file (`state/lineage.go`), so backups, new members and partial replicas have it. A founding lists its data's cluster, that of each read replica that it hears, and all that those list.
A read replica gives way only to a cluster that lists its own. Any replica stops a cluster of its store that does not, if that has the names and addresses of at least half of its voters, or enough of them for a majority of its own.
The stop is a mark, as at a fork, so `swapline resume` ends it. The replica that shows it needs no mark: with half of its voters' places taken, its own cluster has no majority.
The second case is of a voter that is rolled back to when it was an earlier cluster's only one. The later cluster has its majority and every write then, and goes on.

## What the model changed

`lab/forkmodel/between` was written before the code. The first of these was suspected while writing it, and the search gave the run.

| Rule as first written | What the search shows | Now |
|---|---|---|
| A list has cluster IDs, and `resume` adds one | B replaces A. The voters are rolled back to A, are stopped, resume, and take writes. Each cluster now lists the other. After a rollback to B, a read replica drops those writes | A resume that gives up a cluster also gives its own a new name, and lists the old one |
| An older release's cluster has an empty list | A later restore is stopped for no reason, by a read replica that no list could have named | Only a cluster with a list, or one whose epochs show that it came from the other, stops that |
| Or it counts as having replaced all, as before | A read replica drops writes | Its epochs and forced promotions stand in for the list. If they show nothing, the read replica waits and keeps its file |

All 11 planted bugs are caught. With 2 writes, 3 foundings, 2 rollbacks and 2 resumes, the checks hold in all 452 million states of three scenarios.

The model of the other four rules was rewritten for reading at the same time. Each of its ten scenarios has exactly as many states as before, 67 million in all. Seven smaller ones, of 330,000 states together, expose all 17 of its planted bugs and run with the unit tests.

## A race that the model could not show

At first a read replica told founders of its cluster only once it counted as orphaned. But one that has just seen its voters without a leader waits some seconds for their election.
A quick restore was then founded without it, and stopped by it: 1 run in 10 of `TestASecondRestoreOfOneBackupReplacesTheReadReplicasThatItHears` on busy cores. It now calls whenever it has no upstream.

## Costs

- Restore a backup from before an earlier restore while a read replica is down, and that replica stops the new cluster when it returns. It takes one `resume`. Nothing tells this from a rollback.
- A read replica of a rehearsal stops the live cluster, if the rehearsal used the same store ID, names and addresses, and the networks are then joined. That costs a stop, never a write.

## What no list can tell

- **Stray writes.** The voters are rolled back from B to A, take writes that only a read replica of A sees, and then return to B. That replica gives way. Its disk is the same as if those writes had come before the restore, which gave them up. The model had to excuse this, so it belongs in the fault model. The disk stays in `kept/`.
- A read replica that crashes within seconds of a resume may have the new name only in its log, and goes by the old one until it has an upstream again.
- Two forced promotions of different regions from one cluster are still ordered by their clocks. Both are an operator's word, and the disks of the earlier are kept. [Both now stop](../../bugs/forked-history/clock-chooses-between-forced-regions.md).

## Not built

Stopping a cluster that is known to have been replaced, on the evidence of one place. A forgotten read replica of a rehearsal could then stop the live store, once a single voter had moved to one of the rehearsal's machines.

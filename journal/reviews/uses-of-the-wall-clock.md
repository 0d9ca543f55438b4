# Every use of the wall clock that deletes or picks something

**Status:** current. A model-made reading of the code, after [a wrong clock had pruned an archive](../bugs/going-back/clock-prunes-the-archive.md).
It searched for each conversion of a time to or from a number, a file's date or a text, since those drop the monotonic reading.

| Use | Verdict |
|---|---|
| Pruning an archive or a bucket | [Fixed](../bugs/going-back/clock-prunes-the-archive.md) |
| When a base is due | Fixed with it. One that was dated ahead kept the next from coming |
| A restore or a search to a time, and both lag metrics | [Fixed](../bugs/going-back/clock-picks-an-old-state.md) |
| The members' timeline, for `revert` and `history` | [Fixed](../bugs/going-back/clock-step-moves-the-timeline.md) |
| A migration's trust in the time at which etcd started | [Fixed](../bugs/following-etcd/start-time-proved-nothing.md) |
| Which cluster may follow another in a prefix | Goes by the dates of names, but only refuses or admits. A restore still refuses shared times |
| Compaction by age, and leases | Monotonic already |
| Dropping a read replica's listing after three days | [Guarded already](../bugs/ranking-disks/wrong-clock-unlists-read-replicas.md) |
| Sweeping counters | Only past the newest 256 on a machine. A clock that is ten minutes ahead could then take one that is in use. Left |
| Whether another cluster was at an address first (`join/contest.go`) | It compares two ages, each by one clock. A step can stop or spare a cluster, and deletes nothing. Left |
| Which run of a replica is the later, in the census | It orders what is shown and offered, and deletes nothing. Left |
| An operator's word from release 5 (`fork/release5.go`) | That release stored only a time. Left |
| The first revision after a restore | By design, and checked against the other voters' clocks and the data |

The order of two forced promotions was not part of this reading.

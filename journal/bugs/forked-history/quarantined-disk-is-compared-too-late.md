# A replica rejoins a false history, and answers before its quarantined disk is compared

**Status:** fixed. The stories in `internal/lab/sim/quarantine_test.go` stall the fetch, for a voter and for a read replica. Each failed in 20 runs of 20 before the fix.

**Found by** the simulator's `revert-first-voter`, in one of about 1,400 fresh seeds. `.ci/simulate 920700 -repeat 16` showed it twice more.

**How it showed.** A first voter was rolled back with no counter to when it was alone, and was given two new members. That made a second history. It then got its right volume back, which its counter exposed, so it quarantined that disk.
The two new members admitted it. 0.15 s later, while it was fetching their file, it answered a read that lacked a write of the first history.

**Cause.** `speakFor` shows a quarantined disk to that disk's members and to those in the settings, but not to members that only invite the replica. The replica compares the disk itself only once it has a file, and passes reads on before that. A read replica showed its disk to nobody once it knew its cluster.

**Fix.** A replica with no file sends its quarantined disks' histories with each request for a place or a feed (`Examiner.SetAside`). The leader or upstream runs the usual `Meet` on them before it consents. After a conflict it stops, and gives the replica no place, feed or route.
The replica still tests the disks itself once it has a file.

**Not chosen.** The replica could compare the disk with the history in its admission. But that lacks the operator's choices, so a disk whose history was already given up would stop the store again.

**Cost.** The first request waits until the quarantined disk's log has been read, which used to happen beside it. That was not timed on a long log.

**A second hole.** An upstream that had yet to reach the point of the fork found no conflict, and passed reads on to a leader that was past it.
It now declines until it has as many committed entries as the quarantined disk (`Side.CanJudge`). `TestAnUpstreamThatLagsBehindAQuarantinedDiskPassesNothingOn` failed before that.
The test that a downstream's own history gets (`expects`) was not reused. It goes by the last entry, and a disk with an entry that was never committed would wait for good in an idle cluster.

**Left open,** by reading. A leader or upstream of release 5 ignores the histories. To refuse such a peer would keep a quarantined replica out for the whole of an upgrade.
It takes a fork, which is outside the fault model, a quarantine and an upgrade at once, and release 5 has the same fault by itself.

**Two more holes,** from [a second tester](../../reviews/breaking-the-last-fixes.md). The story of each failed before its fix.

- **A disk of a later cluster was not compared at all.** With the voters back from before a restore, a voter that quarantined its restored disk was admitted, and answered without an acknowledged write.
  The disk's side now has its lineage, and the leader or upstream takes a mark (`markIfLater`). Since a false conflict is an outage, that needs all of these: the same store, a disk whose cluster lists the answerer's as replaced, no choice since, and most of the answerer's members at that disk's addresses.
- **A voter stopped showing its disk once it was admitted.** If the others were then rolled back before it had a file, it answered nothing, but they went on. It now shows the disk until it has a file.

**Still open:** a read replica's quarantined disk does not stop an earlier cluster. A replica that knows its cluster asks no other for a feed, and `Outpost` objects only for a live file. One that has lost its identity too would ask, but its disk's side lacks the voters' addresses (by reading).

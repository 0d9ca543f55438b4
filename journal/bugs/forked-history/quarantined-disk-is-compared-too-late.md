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

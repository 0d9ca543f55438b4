# A quarantined disk was compared late, or with nobody

**Status:** fixed.

**Found by** the simulator, as a known issue of release 6, and by a model-run review of the design.

**How it showed.** The voters were rolled back to before a restore, and only a read replica's quarantined disk was from after it. They served on.
And under a leader or upstream of release 5, a replica that had quarantined its disk passed calls on to the other history until its file came.

**Cause.** Such a disk was shown in four ways, each added for one case. A read replica showed it only in requests for a feed, which another cluster refuses at the handshake. Nothing held clients back if the answerer had not looked.

**Fix.** One loop shows each disk while the replica has no file, for voters and read replicas alike. It names no cluster when it dials, so an earlier cluster hears it. The replica then compares the disk itself.
One gate, `Store.Unjudged`, is part of the verdict on health. It is shut while a disk cannot be read, and before that comparison if the cluster is below version 6.

**The option that lost.** The review would also have dropped the copy that goes with a request for a place or a feed. But that copy is judged by the very peer whose answers are passed on, before it consents.
Without it, a replica would have to refuse clients until its file came, or again at each change of its leader.

**Cost.** In an upgrade from release 5, a replica that has quarantined its disk refuses clients until it has a file. A read replica with such a disk and no file calls each voter every 5 s.

**Tests.** `TestAReadReplicasQuarantinedDiskStopsTheClusterFromBeforeARestore`, `TestAReadReplicasDamagedDiskStopsTheClusterFromBeforeARestore` (lab/sim); `TestOnlyAPeerThatComparesQuarantinedDisksLetsAnEmptyReplicaServe` (store).

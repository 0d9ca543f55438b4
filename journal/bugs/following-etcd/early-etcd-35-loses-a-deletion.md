# The mirror copied half of a transaction from etcd 3.5.12

**Status:** fixed.

**Found by** a model-run test of the migration.

**How it showed.** After a compaction at the first revision that the mirror lacked, a key deleted there stayed.

**Cause.** Early 3.5 drops the deletions at the compacted revision, and still serves a watch from it.

**Fix.** The snapshot's compacted revision is never taken for whole. Before 3.5.21, each pass checks before and after that its first revision is past the floor. That release is a cautious bound, and not the first with etcd's fix.

**The first fix left a hole.** etcd serves the watcher of the present from its history too, once it has found it slow. A test that paused the leader then kept a deleted key in 3 runs of 3. So every delivery is checked now.

**Cost.** For those releases, one more read of etcd's before each batch of changes is copied, which adds a round trip to a write. A compaction that passes a change on its way costs a snapshot.

**Tests.** `TestADeletionAtTheCompactedRevisionOfAnEarlyEtcd35IsCopied` and `TestASlowWatchOfAnEarlyEtcd35MissesNoDeletion` (lab/migrationtest).

# The mirror copied half of a transaction from etcd 3.5.12

**Status:** fixed.

**Found by** a model-run test of the migration.

**How it showed.** After a compaction at the first revision that the mirror lacked, a key deleted there stayed.

**Cause.** Early 3.5 drops the deletions at the compacted revision, and still serves a watch from it.

**Fix.** The snapshot's compacted revision is never taken for whole. Before 3.5.21, each pass checks before and after that its first revision is past the floor. That release is a cautious bound, and not the first with etcd's fix.

**What is left.** By the code, the same could befall the watcher of the present, if etcd finds it slow and compacts at just its next revision. That was not tried. The cut's comparison would find it.

**Cost.** Two calls a pass for those releases, and a snapshot in that case.

**Tests.** `TestADeletionAtTheCompactedRevisionOfAnEarlyEtcd35IsCopied` (lab/migrationtest).

# A restore of etcd passed for a deletion and a compaction

**Status:** fixed. A restore with no trace now [ends the migration too](../../decisions/operations/refusals-before-the-cut.md#a-key-that-vanishes-in-a-gap).

**Found by** a model-run test of the migration.

**How it showed.** etcd was restored with `--bump-revision --mark-compacted`. The mirror deleted five acknowledged keys that the backup lacked, and the cut succeeded.

**Cause.** A key that a snapshot lacks was excused whenever etcd had compacted past the mirror. A plain restore, with later writes and a compaction, was excused in the same way.

**Fix.** The excuse ends if the snapshot has either trace of a restore:

- `etcdutl` leaves an empty record at a bumped revision, which outlasts compactions. One above the mirror's revision is from a later restore.
- An entry of etcd's log makes one revision at most, so the revision less the index never rises, until a restore begins a new log.
  The migration's record keeps that difference, in a field that was unused before the cut. So no format changes.

**Options that lost.** To take every missing key for a restore, once etcd's processes are not known, would end sound migrations whose voters were all down over a compaction.
To compare the revisions gained with the whole index needs no record, but misses small bumps.

**What is left.** With no bump, a restored etcd can log so many entries without a revision that the difference is back where it was.
If it has also compacted past the mirror, and no key contradicts the mirror, its snapshot is one that deletions could have made. Nothing can tell the two apart.
A copy that f7ed10af made has no difference on record until its next snapshot.

**Cost.** A pass over the snapshot's newer records. Even a restore that lost nothing ends the migration, if the copy later misses a deletion that etcd compacts.

**Tests.** `TestAMirrorNoticesARestoreThatLooksLikeADeletion` and `TestARestoreFromBeforeTheMigrationDoesNotEndIt`. `TestAMirrorNoticesARestoreThatHasLeftNoTrace` is expected to fail (lab/migrationtest).

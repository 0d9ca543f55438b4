# Reads reported damage while a new snapshot was copied

**Status:** fixed.

**Found by** a model-run test of the migration.

**How it showed.** Serializable reads of one key failed on every replica until the copy ended.

**Cause.** A hidden version linked across a gap to an old deletion, which a later compaction swept away.

**Fix.** The mirror is compacted at its revision before anything past a gap is stored.

**Cost.** That history goes a moment sooner. etcd has compacted it already.

**Tests.** `TestReadsFindNoDamageWhileANewSnapshotIsCopied` (lab/migrationtest).

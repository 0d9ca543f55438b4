# An archive hid the revisions that a migration had skipped

**Status:** fixed.

**Found by** a model-run test of `history`.

**How it showed.** The mirror was away across a compaction of etcd, and copied a new snapshot. `history` said that it had searched those revisions, `snapshot status` called them restorable, and a restore failed with a raw error.

**Cause.** One entry skips them, so no entry is missing, and gaps were found by names alone.

**Fix.** Readers find that entry (`archive/skips.go`). Status and `history` show a gap, and a restore names both of its ends.

**Option that lost.** A new era at the skip would lose the revisions up to its base, and mend no archive that is already written.

**Cost.** A check decodes each entry of a migration.

**Test.** `TestRevisionsThatAMigrationSkippedAreAGapToEveryReader`.

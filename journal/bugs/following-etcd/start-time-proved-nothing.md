# An etcd that was rolled back with its memory passed for one that deleted keys

**Status:** fixed.

**Found by** a model-run reading of the rule for [a key that vanishes in a gap](../../decisions/operations/refusals-before-the-cut.md#a-key-that-vanishes-in-a-gap).

**How it showed.** With a proxy that gives a restored etcd its old time of start, the mirror deleted a key that the rollback had lost, and served on. No machine was really rolled back.

**Cause.** A key that had vanished across a compaction was taken for deleted if etcd's process had the same time of start. A rollback with memory keeps that.

**Fix.** etcd counts calls in memory, by a label that the caller chooses (`client-api-version`, from 3.5.0 to 3.7). Every 10 s, once the mirror is confirmed, each voter makes one call under its own label, and notes the count and the mirror's revision.
A process that still has that count has the history through that revision. A vanished key that was put later, or in a process with no such count, ends the migration.

**Options that lost.**

| Option | Why |
|---|---|
| End the migration at every gap across a compacted deletion | A sound migration would hardly ever outlast an outage of its voters |
| Trust the process for all revisions once it has the count | A rollback to the last 10 s before the gap would pass |
| Leave the mark as a lease | It is a write that clients can see, and needs copying |

**Cost.** One more call and one more reading of the metrics for each member, voter and 10 s, and a series in etcd's metrics for each voter.
A sound migration ends if a key from the last 10 s before such a gap is deleted within it.

**Test.** `TestAMirrorNoticesARollbackWithMemoryThatLooksLikeADeletion`. `TestARestoreFromBeforeTheMigrationDoesNotEndIt` guards the other side.

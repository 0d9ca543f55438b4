# An etcd that was rolled back with its memory passed for one that deleted keys

**Status:** fixed.

**Found by** a model-run reading of the rule for [a key that vanishes in a gap](../../decisions/operations/refusals-before-the-cut.md#a-key-that-vanishes-in-a-gap).

**How it showed.** With a proxy that gives a restored etcd its old time of start, the mirror deleted a key that the rollback had lost, and served on. No machine was really rolled back.

**Cause.** A key that had vanished across a compaction was taken for deleted if etcd's process had the same time of start. A rollback with memory keeps that.

**Fix.** etcd counts calls in memory, by a label that the caller chooses (`client-api-version`, from 3.5.0 to 3.7). Every 10 s, once the mirror is confirmed, each voter makes one call under its own label, and notes the count.
While that connection lasts, it adds one within 200 ms of each change. A process that lacks the noted count has gone back, so a vanished key ends the migration.

**A try that failed.** ed44bda4 marked only every 10 s, and doubted every key that was put since. That left no hole, but a model-run test showed that one short-lived lock then ended a sound migration at a plain restart, which any busy etcd has.

**What is left.** A rollback of etcd's memory to the last 200 ms before the copy went away. Release 6's notes have no count, and are trusted as before until the first mark.

**Options that lost.**

| Option | Why |
|---|---|
| End the migration at every gap across a compacted deletion | A sound migration would hardly ever outlast an outage of its voters |
| Mark before each change is stored | It adds a round trip to every write, and only the leader would know the count |
| Leave the mark as a lease | It is a write that clients can see, and needs copying |

**Cost.** For each member and voter: up to five calls a second, one more reading of the metrics in 10 s, and a series in etcd's metrics.

**Test.** `TestAMirrorNoticesARollbackWithMemoryThatLooksLikeADeletion`. `TestAKeyThatIsPutJustBeforeAGapAndDeletedInItEndsNoMigration` guards the other side.
`TestAMirrorNoticesARollbackWithMemoryToJustBeforeItsLastChange` is expected to fail.

## A second attempt at what is left

Take a key that is put, and is then gone without trace after a gap. etcd's state is the same whether the key was deleted or rolled back, unless a call was counted after the put. So either the mirror doubts every key that was put since its last mark, or it marks before it stores.
Both were built as prototypes. Each mark got the revision that it vouches for, and a later key that vanished ended the migration.

| | As it is | Doubt those keys | Also mark before storing |
|---|---|---|---|
| The rollback is noticed | No | Yes | Yes |
| Sound migrations of three voters that ended, when all were killed just after a lock's put | None, by its rule | 9 of 9 | 3 of 9 |
| Median put, with three voters and three members on two cores, in three alternating runs | Not run: it stores as the next does | 1.8 to 3.2 ms | 4.1 to 4.7 ms |
| A put, once the copy has left a paused follower of etcd | The same | 1 to 18 ms | 0.5 to 1 s |

In the third column only the last leader has the mark, so a migration ends whenever another voter leads next. Mending that takes a call by which voters share their marks. Waiting for one member alone would mend the last row, but the snapshot may come from another.
Every write would still pay a round trip and a file's write, against a fault that is outside the fault model. Neither was kept.

# A condition that sees deletions

**Status:** current.

`swapline revert` must not bring back a key that a client has deleted since `--seen`. To etcd's comparisons, a key that was created and deleted again equals one that stayed absent.
Three fixes in the command each left a gap: [a watch](../../bugs/going-back/revert-repeated-a-write.md), [rules for silent replicas](../../bugs/going-back/revert-and-a-hung-replica.md) and [an undo](../../bugs/going-back/revert-behind-a-passing-key.md).

The last gap showed in a model-run test. A follower was paused with the revert's writes in its socket, a client created and deleted the missing keys, and the follower woke and crashed before its replies got out.
The undo needed the reply. The command exited 0, and 64 to 1,088 deleted keys were back for good, in 8 runs of 10.

## Options

| Option | Verdict |
|---|---|
| Undo after a lost reply too | Not built. The key would still show for a moment, and stay if the command is killed |
| A new target in etcd's own `Txn` | Not built. etcd and release 5 treat an unknown target as equal, so an old replica or a proxy to etcd would write with no condition. Entries in old logs would change their meaning too |
| An admin call in JSON | Not built. Base64 takes the largest values past the limit on a message |
| A call of its own with `Txn`'s messages, and a kind of command of its own | Chosen. Whoever does not know it refuses it. Rights, quotas, rate limits, jobs and archives see a transaction, and need no new code |

[The first design](revert.md) had turned this down because "compaction would have to keep deletions for it". That was wrong: it is enough to refuse once the revision is compacted.

## The rule

The comparison goes by the key's last change, a deletion included. Replicas sweep at their own pace, so a deletion below the compaction floor counts as gone at all of them.
A key with no change left is unchanged if the revision is not below the floor. Otherwise nobody can know, and the transaction is refused as compacted.

The verdict is a tally, like any comparison's, so that a job's later steps do not see its own writes. The job's stored command keeps the kind.

## Costs

- `revert` is refused before a migration's cut, and below cluster version 6.
- A compaction that passes `--seen` during a run now stops it at the next missing key. The watch used to outlast that.
- A preview with `--seen` sends its conditions through the log, so it counts against a rate limit for writes. No run, not even a preview, starts under a `CORRUPT` alarm.
- The guard's trial of a quota reads the comparison as etcd would. So under a full quota, a key that has changed can be listed as over the quota. It is skipped either way.

The watch, the undo and the waits for silent replicas are gone, and the command's memory no longer grows with others' writes.

**Tests.** `TestUnchangedSinceSeesDeletions` and its neighbours (state). `TestRevertKeepsADeletionAheadOfAWriteWhoseReplyIsLost`, `TestRevertNeverShowsAKeyThatWasDeletedJustAheadOfItsWrite` and `TestRevertRecreatesNoKeyOnceACompactionHidesItsDeletion` (lab/scenarios).

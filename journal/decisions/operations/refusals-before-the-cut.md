# Where a migration waits or refuses

**Status:** current.

Until the cut, etcd decides, and it tells a follower too little. Several known wrong answers came from guessing what it had left unsaid. Each is now a wait or a refusal.
[Rights](rights-before-the-cut.md) and [keep-alives](keep-alives-before-the-cut.md) have entries of their own. These are the others.

## Lock and Campaign

etcd keeps no list of the calls that rely on a key. So a failed call either [deleted a key that a Go Election had taken over](../../bugs/client-libraries/late-campaign-gives-go-election-two-leaders.md), which gave two leaders, or [left one that held for nobody](../../bugs/client-libraries/late-lock-call-holds-after-unlock.md).

Both calls are now refused before the cut. No cluster serves below version 5 either, so every call is in the state's list, and Lock and Campaign share one rule.
The counting of failed campaigns, the withdrawal by a transaction and the rewriting of Go's transactions are deleted. The state still refuses such a withdrawal on a key that was taken over, since logs of release 5 can have one.

A replica reads before it refuses, or one that lags would refuse a call that follows the cut. The call's put is never diverted to etcd.

Passing the calls on to etcd's own service was not built: it has the same two faults. **Cost:** these clients move at the cut, which then needs `--ignore-clients`.

## The fence of etcd 3.5

Near its quota, etcd 3.5 got two alarms, and [could lose puts between their clearings](../../bugs/following-etcd/half-a-fence.md). The cut is now refused unless every member's metrics show 64 MiB of room.
The earlier objection was that an etcd with no metrics would have no way to move. It can move by a snapshot, or serve them.

The leader still lifts both alarms of a failed cut, and passes no write on meanwhile, since release 5 can raise them during an upgrade.
A model-written test on real processes expected such a cut to succeed. Its copy now requires the refusal, raises the quota, and goes on as before.

## `--last-state-of`

A frozen etcd 3.5 can have been [thawed by an entry that has left its log](../../bugs/following-etcd/refrozen-etcd-35.md). If the log lacks its first entry, every write past the file now counts, though etcd may have refused it.
**Cost:** the operator may have to start etcd once more with its clients kept away. A test follows that advice, to see that it works.

## A key that vanishes in a gap

A [restore with no trace](../../bugs/following-etcd/restore-that-looks-like-a-deletion.md) equals a deletion that was compacted. The migration now ends if a snapshot has no trace of one of the mirror's keys, and its member may have restarted.

| What counts as "may have restarted" | Verdict |
|---|---|
| Any doubt that no comparison has cleared | Too wide. Trust was only in memory, so every restart of all voters across a compaction would end a sound migration. By reading, three existing tests do just that |
| That, and the member's time of start is not the one on the voter's disk | Chosen. Each voter keeps a small file, unsynced: to lose it only brings more doubt |
| The same, with the times in the replicated record | Not built. It needs a new format, and would do nothing at cluster version 5 |

A key that was overwritten, or whose deletion is still in the history, has not vanished. A first copy is exempt, since no client has seen it.

**Cost:** a sound migration ends if Swapline is away across a compacted deletion while etcd restarts, or serves no metrics. An etcd that is reverted with its memory keeps its time of start, so [a mark has replaced that](../../bugs/following-etcd/start-time-proved-nothing.md).

**Tests** (lab/migrationtest). `TestLockAndCampaignAreRefusedUntilTheCut`, `TestAnEtcd35IsNotFencedUntilItHasRoom`, `TestAnEtcd35WhoseThawHasLeftItsLogIsNotConfirmed` and `TestAMirrorNoticesARestoreThatHasLeftNoTrace` each failed before.
`TestARestartOfEtcdInAGapEndsNoMigrationIfNoKeyHasVanished` guards the other side.

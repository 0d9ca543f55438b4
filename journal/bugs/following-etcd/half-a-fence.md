# Half of a fence lost writes on a member of etcd 3.5, or was left for good

**Status:** replaced by [a refusal](../../decisions/operations/refusals-before-the-cut.md#the-fence-of-etcd-35).

**Found by** a model-run test of [the fence of two alarms](space-alarm-lifts-the-fence-of-etcd-35.md).

**How it showed.** A cut failed, and a member of etcd was killed between the clearings of the two alarms. It lacked 23 to 36 acknowledged puts for good.
In a mixed cluster, a leader of the fourth release cleared only `CORRUPT`, and every put then failed for space.

**Cause.** etcd 3.5 stops refusing when either alarm is cleared, but at a start it obeys those that are stored, even for the entries that it replays. Swapline passed writes on before it lifted the fence.

**Fix.** The fence is one alarm again if every member's metrics show 64 MiB of room. Otherwise the cut needs cluster version 5, and no leader passes a write on until it has seen that no alarm of a failed cut is left.
`CORRUPT` is cleared first, since deletions and revocations apply alike under the other.

**What is left.** With two alarms, a put that another client sends to etcd between the clearings can still be lost so. No order of the calls avoids that state, by the source of 3.5.37:

- Only a stored `NOSPACE` keeps etcd's own from ending the fence. Raised after `CORRUPT`, it ends the fence itself, so it cannot wait until the cut is certain.
- An entry clears one alarm, and clearing the last of either kind ends all refusals. So every way back has a state in which etcd takes puts and has an alarm stored. `etcdctl alarm disarm` passes it too.

The two clearings now follow each other directly, where a listing of the alarms lay between them.
Refusing all such cuts would leave no way from an etcd 3.5 whose metrics cannot be read.

**Cost.** After a failed cut, writes wait for two or three more calls to etcd.

**Tests.** `TestNoWriteIsPassedOnWhileHalfOfAFenceIsLeft`, `TestAnEtcd35WithRoomIsFencedByOneAlarm` and `TestAMixedClusterRaisesNoFenceThatTheFourthReleaseCannotLift`.
`TestEtcd35KeepsItsOwnClientsPutUnderHalfAFence` is expected to fail (lab/migrationtest).

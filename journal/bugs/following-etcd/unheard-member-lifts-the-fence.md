# A member of etcd 3.5 that was down for the cut lifted the fence

**Status:** replaced by [a refusal](../../decisions/operations/refusals-before-the-cut.md#the-fence-of-etcd-35).

**Found by** a model-run test of the fix that raises two alarms only near the quota.

**How it showed.** A member with a nearly full file was down, and Swapline had restarted since. The cut raised one alarm. The member returned and raised its space alarm, and etcd then took deletions beside Swapline.

**Cause.** A member that the leader had never heard counted as having ample room.

**Fix.** Beside any member of 3.5, it counts as short of room. The first fix looked only at `--migrate-from`, and a member that was left out of it still lifted the fence. The leader now goes by etcd's own list of members.

**Cost.** Such a cut needs two alarms, and so cluster version 5.

**Tests.** `TestAMemberOfEtcd35ThatWasNeverHeardCountsAsShortOfRoom` and `TestAMemberOfEtcd35ThatTheSettingsLeaveOutCannotLiftTheFence`.

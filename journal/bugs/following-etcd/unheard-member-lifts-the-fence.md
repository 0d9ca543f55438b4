# A member of etcd 3.5 that was down for the cut lifted the fence

**Status:** fixed, for the members in `--migrate-from`.

**Found by** a model-run test of the fix that raises two alarms only near the quota.

**How it showed.** A member with a nearly full file was down, and Swapline had restarted since. The cut raised one alarm. The member returned and raised its space alarm, and etcd then took deletions beside Swapline.

**Cause.** A member that the leader had never heard counted as having ample room.

**Fix.** Beside any member of 3.5, it counts as short of room.

**Test.** `TestAMemberOfEtcd35ThatWasNeverHeardCountsAsShortOfRoom`.

**What is left.** By reading, a member that `--migrate-from` leaves out is not asked at all.

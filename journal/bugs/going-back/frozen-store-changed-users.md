# A store that was frozen for an export took changes of users

**Status:** fixed.

**Found by** a model-run test of the way back to etcd. A user was deleted after the backup, and could log in to etcd.

**Cause.** The `CORRUPT` alarm let changes of users and roles pass, as etcd's does.

**Fix.** From cluster version 5 it refuses them. The rule goes by the version in the state, so every entry of an earlier release applies as it did. Logins still work, or nobody could disarm the alarm.

**Test.** `TestAFrozenStoreTakesNoChangeOfUsersOrRoles`.

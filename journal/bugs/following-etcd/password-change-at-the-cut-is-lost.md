# A change of a password at the cut was acknowledged, and lost

**Status:** fixed.

**Found by** a model-run test of the migration.

**How it showed.** The old password logged in for good. Only the fenced etcd had the new one.

**Cause.** No fence stops a change of users. The store's own changes after the cut raised its stamp, so etcd's late change passed for copied.

**Fix.** `awaitCopy` acknowledges only once the migration's record has the stamp that etcd gave after the request. The record stands still after the cut.

**Cost.** Such a change has an unknown outcome.

**Tests.** `TestAChangeOfAPasswordThatMissesTheCutIsNotAcknowledged` (lab/migrationtest).

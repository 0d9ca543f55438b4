# Denied writes used up a rate limit before the cut

**Status:** fixed.

**Found by** a model-run test of the migration.

**How it showed.** A stranger's puts had most of the owner's refused.

**Cause.** The guard's trial of a suspect write was off during a migration.

**Fix.** The exception is gone.

**Cost.** A suspect write costs a read round, which asks etcd.

**Tests.** `TestDeniedWritesSpendNoRateLimitBeforeTheCut` (lab/migrationtest).

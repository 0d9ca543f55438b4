# A put through a read replica stopped every voter

**Status:** fixed.

**Found by** a model-run test of the migration.

**How it showed.** Before etcd had first answered, the put was applied, and the voters exited since the store had data.

**Cause.** Until then only the voters' settings tell of the migration, and forwarded writes were not checked.

**Fix.** `Router.Admit` judges every command on its way to the log.

**Cost.** None.

**Tests.** `TestAReadReplicaTakesNoWriteBeforeEtcdHasAnswered` (lab/migrationtest).

# A voter that had missed the cut could not start

**Status:** fixed.

**Found by** a model-run test of the migration.

**How it showed.** Without `--migrate-from` it exited at every start, and said that the cut was yet to come.

**Cause.** It judged its settings by its file, before it had its log or a leader.

**Fix.** It starts, and stops only if it has caught up and the record still shows a mirror.

**Cost.** A voter that wrongly lacks the setting stops later, once there is a leader.

**Tests.** `TestAVoterThatMissedTheCutStartsWithoutTheSettings` (lab/migrationtest).

# A new read replica answered for leases without etcd

**Status:** fixed.

**Found by** a model-run test of the migration.

**How it showed.** Until its first file came, it called a live lease ended, and a revoked one alive.

**Cause.** Each replica judged by its own file whether etcd decides, and the leader believed it.

**Fix.** A mirror's state answers no question about leases, and the leader admits none of a client's writes or compactions to the log. Both refuse with `Unavailable`.

**Cost.** Such a replica refuses those calls until it has its file.

**Tests.** `TestAReadReplicaThatHasNoFileYetDoesNotGoRoundEtcd` (lab/migrationtest).

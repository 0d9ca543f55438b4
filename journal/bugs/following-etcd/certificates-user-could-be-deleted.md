# The user of the migration's certificate could be deleted

**Status:** fixed.

**Found by** [a model-run review](../../reviews/review-of-the-guard-and-migration.md).

**How it showed.** Taking the root role from that user through Swapline went on to etcd, and locked the cluster out.

**Cause.** Only `--migrate-user` was protected.

**Fix.** Without that setting, the certificate's common name is.

**Cost.** None.

**Test.** `TestTheUserThatTheMigrationsCertificateNamesIsKeptUntilTheCut` (lab/migrationtest).

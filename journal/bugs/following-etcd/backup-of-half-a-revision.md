# A backup was saved that no restore would take

**Status:** fixed.

**Found by** a model-run reading of the code, and then shown on real processes.

**How it showed.** A backup that was taken while a large revision was half copied ended without an error. `snapshot status` and a restore then refused the file.

**Cause.** Only the readers of a backup asked whether its copy was whole.

**Fix.** The replica makes the same check on the pinned file before it sends any of it.

**Failed tries.** 160 backups beside large writes and deletions all came out whole, since a backup first waits for etcd's newest revision. The test holds the copy by a quota, and gives that wait an answer from before the write.

**Test.** `TestNoBackupIsGivenOfHalfARevision` (lab/migrationtest).

# A backup from before the cut took writes beside etcd

**Status:** fixed.

**Found by** a model-run test of migration. After a restore by the runbook, voters passed writes to etcd while a read replica's went to Swapline, and one lock was granted twice.

**Cause.** A bootstrap dropped the migration's record without being asked, and after the replica had read it.

**Fix.** A bootstrap no longer changes what a store is: it refuses a mirror (`RequireOwnStore`), which covers a forced promotion too. A restore, an archive's restore, an export and `accept`
make the same check, and name both ways out. Only `Unmirror` turns a copy of a mirror into a store, under `--etcd-is-gone`, before any replica opens the file.
`accept` checks after it has applied the log, since the cut may be only there.

**Test.** `TestAMirrorBecomesAStoreOnlyOnceEtcdIsGone`.

**Cost.** An export of such a backup needs the flag.

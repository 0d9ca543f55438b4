# A revision that changed a key twice was taken for a restore

**Status:** fixed. No release had it.

**Found by** a model-run test of [the check for a restored etcd](mirror-follows-a-restored-etcd.md).

**How it showed.** After a transaction that deleted a range and put a key in it, the next reconnection ended the migration for good.

**Cause.** The check expected a revision's first change to be the key's state at the end of that revision. The check of a snapshot expected the same of every put.

**Fix.** Both compare what the revision left.

**Cost.** None.

**Test.** `TestARevisionThatChangesAKeyTwiceIsNotTakenForARestore` (lab/migrationtest).

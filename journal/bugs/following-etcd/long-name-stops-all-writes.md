# A very long name of a user or role stopped all writes

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** `role add` with a name of 32,500 bytes went on to etcd. Its copy then failed with `malformed command`, and writes waited for it.

**Cause.** Only keys were checked before they were passed on.

**Fix.** Names are too. One that is made on etcd itself stops the copy of users with its reason and the way out.

**Test.** `TestANameThatCannotBeCopiedIsNotPassedOn` (lab/migrationtest).

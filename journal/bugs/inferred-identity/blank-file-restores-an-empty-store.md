# Restoring a blank storage file founded an empty store

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** The manual's way to save a replica that has no leader was followed on a voter that had lost its disk, and on a read replica that had set its own aside.
`snapshot restore` took the file and printed `Restored revision 0`. The voters founded an empty store at revision 1 with authentication off, although their settings said `existing`.

**Cause.** A replica makes its storage file before it has any data. A restored disk may found a cluster, and the rule against founding from nothing covered only accepted disks.

**Fix.** The restore refuses a file that has no log index. A backup of a cluster with no keys has one, and so does an import.

**Cost.** None.

**Test.** `TestBlankFileIsNotRestored` fails without the fix.

A model-run test of the fix read it, and repeated its tests on two cores and with the race detector.

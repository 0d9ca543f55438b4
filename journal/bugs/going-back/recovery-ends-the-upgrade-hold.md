# A recovery ended `upgrade hold`

**Status:** fixed.

**Found by** a model-run test of the operator's tools. After `accept`, a restore or a forced promotion, a cluster that was held at version 4 was at 5, and f7ed10af exited on its disks.

**Cause.** A founding heeded the founders' settings, but not the hold in the file.

**Fix.** A held file founds its cluster at its own version, so the hold goes on.

**Cost.** A backup that was taken under a hold needs `upgrade finish` again, however long after it is restored. `swapline status` shows the hold.

**Test.** `TestHoldOutlastsAnAcceptAndARestore`.

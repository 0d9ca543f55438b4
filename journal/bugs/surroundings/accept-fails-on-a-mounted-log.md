# `accept` failed if the log's folder was a mount point

**Status:** fixed.

**Found by** a model-run test of the recovery tools, by reading. It showed when tried.

**How it showed.** `accept` ended with "device or resource busy".

**Cause.** After deleting the log's files it removed their folder.

**Fix.** A folder that is busy stays, empty.

**Cost.** None.

**Tests.** `TestAcceptTakesADiskWhoseLogIsAMountPoint` failed without the fix.

# Disk errors named a temporary file that was gone

**Status:** fixed.

**Found by** a model-run test of the product.

**How it showed.** An I/O error of the live file named `staged-N.tmp`, which no longer existed. That held for a file that was swapped in or made by the running process. One of a new log segment named `next.tmp`.

**Cause.** These files stay open while they are renamed, and an open file kept the name by which it was opened.

**Fix.** `vfs.File` is told of the rename, and puts its present path into its errors.

**Cost.** A test for an error in each read and write.

**Tests.** `TestErrorsNameTheLiveFileAndNotItsStagedName` (storage/backend) and `TestErrorsNameASegmentAndNotItsTemporaryName` (storage/raftlog) failed without the fix.

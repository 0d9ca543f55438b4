# A test took an uncommitted flush for a saved write

**Status:** fixed.

**Found by** one run on busy cores. `TestRunbookForALostMajorityKeepsEveryWriteThatADiskHas` said that a write at revision 55 was gone, "though a disk had revision 70". The recovery had restored a killed read replica's disk, at 54.

**Wrong guesses.** That the voters had advised the wrong read replica: the logs showed that both were heard, and that the other had stopped earlier. That the log had lost its unsynced end when it was opened again.

**Cause.** The test searched every file's bytes for values. A read replica syncs its log twice a second, and flushes its storage file on another schedule. A kill within a flush leaves records that no commit of the file leads to, and that the log never got.
The failed run's files were not kept, so that is inferred from an experiment. It killed a read replica under load at random times, and compared the search with what the file's last commit and the log could give. In 3 of 360 kills the search found more, by 65 to 188 revisions, and always in the storage file.

**Fix.** The logs are searched as before. A storage file counts up to its last commit. No promise covers the rest: a read replica acknowledges nothing.

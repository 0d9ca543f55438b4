# A hung archive disk kept its replica from following a restore

**Status:** fixed.

**Found by** a model-run test that froze the archive's file system.

**How it showed.** The voters were restored. The archiving replica refused every call for as long as the disk hung, and did not exit.

**Cause.** To follow another cluster, a replica ends its tasks and opens again. The archiver was blocked in a write. Only [the start](hung-archive-disk.md) had a limit.

**Fix.** Each use of that disk runs on its own goroutine, and is abandoned 3 s after the replica begins to close. The directory stays locked until those calls return, and the next archiver waits for that in the background.

**Option that lost.** To abandon the whole archiver would leave it a checkpoint of a store that is closing.

**Cost.** A goroutine for each write to the archive, of which there are about ten a second, or one for each piece of a base.

**Test.** `TestAnArchiverClosesAndOpensAgainWhileItsDiskHangs`.

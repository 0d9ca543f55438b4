# The mirror trusted an etcd that was reverted with its memory

**Status:** fixed.

**Found by** the model that wrote [the comparison of every key](restore-with-the-same-last-changes.md).

**How it showed.** With a proxy that gives a new process the old time of start, a linearizable read gave a value that etcd no longer had. No machine was really reverted.

**Cause.** A process was trusted by its time of start, which such a revert keeps.

**Fix.** Each voter reads a member's metrics over one lasting connection, and trusts a process only on that one. A revert breaks any connection that has been used since its snapshot.

**What is left.** A revert that undoes less than the 10 s between two readings, or one behind an HTTP proxy, gets only the check of 32 revisions until the cut compares every key.
To compare after every broken connection would not close that, since a new leader has had none.

**Cost.** A comparison of every key after a break of that connection too, if the leader examines the member before the next reading is confirmed.

**Test.** `TestAMirrorNoticesAnEtcdThatIsRevertedWithItsMemory` (lab/migrationtest). Its first form passed without the fix, since its proxy's metrics had no types.

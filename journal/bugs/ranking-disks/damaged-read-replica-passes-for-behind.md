# A read replica with a damaged log passed for one that was behind

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** A read replica's log had a bad byte, and after that a write which the surviving voter lacked. The accepted voters counted it as heard, and started without the write.

**Cause.** It claimed what it could read, and a claim could not say that there had been more.

**Fix.** A claim now says so, also for a storage file that cannot be read. Such a replica counts as silent until it is given up, unless what it can read is ahead already. A forced promotion already treats it so.
There, the reach of a disk that was set aside now also counts the entries after a bad one. That part was changed by reading, and has no test.

**Cost.** A recovery waits for `--give-up` at each such replica. No command joins the entries after the damage to another disk.

**A first test failed in 3 runs of 24.** Its bad byte then lay in the log's last frame, and the replica was killed before it had marked that as synced. That equals a torn write, and still passes for one. The test now has a frame after the bad one.

**Tests.** `TestFoundersDoNotTakeADamagedReadReplicaForOneThatIsBehind` (lab/scenarios), `TestWhoHasNotShownAllThatItMayHaveIsAwaited` (join).

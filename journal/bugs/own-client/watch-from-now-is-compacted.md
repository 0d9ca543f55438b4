# A watch from now ended as compacted before its start

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** It began after revision 601, and ended as compacted at 501.

**Cause.** A replica that was behind began the watcher at its own revision, and the client only dropped the early events.

**Fix.** If such a watcher is compacted at a revision that it does not need, it is created again from its true start.

**Cost, and what lost.** None.

**Test.** `TestAWatchFromNowNeedsNothingFromBeforeItsStart` failed without the fix.

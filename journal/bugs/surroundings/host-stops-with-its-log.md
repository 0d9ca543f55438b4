# `swapline host` stopped with the reader of its log

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** With its standard error on a full pipe, the host did not restart a replica that was killed. With the pipe's reader gone, it died of SIGPIPE at its next line, and its replicas end with it.

**Cause.** It logged straight to standard error, before each start.

**Fix.** It uses the replicas' log writer, which waits for no reader, and handles SIGPIPE.

`swapline serve` died of SIGPIPE too, and now handles it in the same way.

**Test.** `TestHostRestartsReplicasWhileNothingReadsItsLog` and `TestReplicaOutlastsTheReaderOfItsLog` failed without the fix.

A model-run test of the fix read it, and repeated its tests on two cores and with the race detector.

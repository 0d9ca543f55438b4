# A stream that watched outside a partial replica's prefixes was never balanced

**Status:** fixed.

**Found by** reading, in a model-run test of watches and partial replicas. It was shown in a unit test, and not on real processes.

**How it shows.** A replica with more than its share of streams counted such a stream as moved, and kept it.

**Cause.** Only a stream whose watchers are all in the current cohort was moved. An outside watcher never is.

**Fix.** The stream pauses until the upstream has brought those watchers to the head, as it does for progress, and is then moved.

**Cost.** That pause. The metric still counts the streams that were asked to move, including those that prove to be behind.

**Test.** `TestStreamWithAnOutsideWatcherIsBalancedFromTheHead`.

# A replica that had failed did not exit while nothing read its log

**Status:** fixed.

**Found by** the model that wrote [the log's queue](log-reader-stalls.md), and shown by a model-run review of it.

**How it showed.** With its standard error on a full pipe, a replica that could not open its data directory stayed alive with its ports closed, so a supervisor would not restart it.

**Cause.** The last error is printed by the command line's parser, which goes around the queue.

**Fix.** A replica that has failed exits after 3 s, whether or not that line has been taken.

**Cost.** The reason is lost if the log stays unread for that long.

**Test.** `TestAFailedReplicaExitsThoughNothingReadsItsLog` failed without the fix.

A model-run test of the fix found that a wrong setting or a missing certificate still hung in that way, since those errors took an earlier exit. They now share the limit (`TestAReplicaWithAWrongSettingExitsThoughNothingReadsItsLog`).

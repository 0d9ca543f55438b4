# A stop early in a very large write left the writes behind it in doubt

**Status:** open in part.

**Found by** a model-run test of jobs.

**How it showed.** A replica was stopped with over 20 s of a job to go. Its clients' waiting writes lost their connections, and might or might not apply.

**Cause.** A stop must fit in 30 s, and those writes were in calls to the leader.

**Fix.** After 17 s the replica ends those calls, and the log decides as after any lost reply. A write that can never apply has its stream refused, so gRPC sends it to another endpoint by itself.

**Failed try.** Giving a write back only at its next attempt. By then its search for a leader was overdue, and it got `no leader`.

**Cost.** A client with one endpoint now fails if the job would have ended in the last 3 s.

**What cannot be fixed.** That client's write fails, though with no effect: the replica cannot both stop in 30 s and wait for a longer job. For the same reason the large write's own reply is lost, if its client is at that replica.

**Tests.** `TestWritesBehindAVeryLongJobMoveFromAReplicaThatStops`. `TestStoppingTheLeaderEarlyInAVeryLongJobFailsNoWrite` has the client with one endpoint, and is expected to fail.

# An upstream's restart made a stopped read replica no spare

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** A read replica was stopped, and its upstream restarted. Clients that synced dropped the spare, and lost their leases when the other read replica stopped.

**Cause.** Only that upstream's memory held the farewell. The others kept it for one census.

**Fix.** Each replica keeps what it has been told for 15 minutes, for its own answers. One that was never told [dials the silent replica](sync-after-a-crash-strands-a-client.md).

**Cost.** A replica that is told late can name a spare for up to 30 minutes after the stop.

**Test.** `TestAStoppedReadReplicaStaysASpareThoughItsUpstreamRestarts` failed without the fix.

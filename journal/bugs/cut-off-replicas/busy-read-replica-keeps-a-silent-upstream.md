# A busy read replica kept a silent upstream

**Status:** fixed.

**Found by** a model-run reading of [the fix for a dead upstream](busy-read-replica-keeps-a-dead-upstream.md).

**How it showed.** Its upstream was paused while it applied a long command. It answered no linearizable read until the command ended, 3.9 s later.

**Cause.** Silence was noticed only by a read of the feed, and a replica whose applier's queue is full does not read. Its acknowledgements went into the socket without an error.

**Fix.** From when that queue is full until the feed has been read to its end, the replica pings the upstream on the connection for calls. After 700 ms without a byte it leaves. Reads now stop for 0.9 s.

**Cost.** About six pings a second while the applier is behind.

**Test.** `TestReadReplicaInsideALongCommandLeavesASilentUpstream` failed without the fix.

An upstream that is cut off from the voters still answers pings. That was [a bug of its own](busy-read-replica-keeps-a-cut-off-upstream.md).

A model-run test of the fix ran that test three times on two cores. Reads stopped for 0.9 s in each.

# A spare that had caught up refused serializable reads in an outage

**Status:** fixed for Range. No release had it.

**Found by** a model-run test of [an earlier fix](cut-off-spare-took-calls.md).

**How it showed.** A read replica restarted, the voters went down before the next sync, and then the other read replica did. Every serializable read of the client failed.

**Cause.** A spare that was cut off handed back every call.

**Fix.** One that has caught up since its start takes Range calls.

**Cost.** A client can get stale serializable reads from a replica whose firewall makes it pass for crashed.
Transactions are still handed back, even serializable ones: the choice is made before a request is read, and writes must not go to such a replica.

**Test.** `TestASpareThatHasCaughtUpAnswersSerializableReadsInAnOutage`.

# A spare that had caught up refused serializable reads in an outage

**Status:** fixed. No release had it.

**Found by** a model-run test of [an earlier fix](cut-off-spare-took-calls.md).

**How it showed.** A read replica restarted, the voters went down before the next sync, and then the other read replica did. Every serializable read of the client failed.

**Cause.** A spare that was cut off handed back every call.

**Fix.** One that has caught up since its start takes Range calls.

**Cost.** A client can get stale serializable reads from a replica whose firewall makes it pass for crashed.

**Transactions** were at first all handed back, since the choice was made before a request was read. It is now made once the request is decoded, and only serializable ones stay.

**Test.** `TestAFallbackThatHasCaughtUpAnswersSerializableReadsInAnOutage` failed without either fix. `TestAFallbackThatHasCaughtUpTakesNoWriteOnceItIsCutOff` guards the writes.

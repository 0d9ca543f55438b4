# A spare that reached no peer after its restart took half of a client's calls

**Status:** fixed for clients that name the address which they dialled.

**Found by** a model-run reading of [an earlier fix](sync-keeps-a-cut-off-read-replica.md).

**How it showed.** A read replica was stopped, and started again while cut off. A client that synced kept it as a spare, and its puts there failed.

**Cause.** The others had heard its farewell and nothing since, just as if it were still down.

**Fix.** Only the spare knows. It sees the zero before the port in a call's `:authority`. While it is cut off, it tells that connection to go away and refuses the stream, so gRPC sends the call elsewhere.

**Left.** By its source, Go's client 3.5.0 names no port, and 3.5.12 does. A proxy can replace the name. Such a call looks like any other, which a cut-off replica has promised to take.
Calls are also taken until the replica has noticed the cut.

**Cost.** A busy client connects to such a spare again about three times a second. If its other endpoint is gone too, [most of its calls fail](healthy-spare-refuses-serializable-reads.md).

**Tests.** `TestASpareThatReachesNoPeerAfterItsRestartTakesNoCall`. `TestACutOffSpareTakesNoCallOfAClientThatNamesNoPort` is expected to fail.

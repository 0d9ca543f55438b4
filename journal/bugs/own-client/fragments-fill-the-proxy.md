# One large deletion took the proxy to gigabytes

**Status:** fixed in part.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** 30 streams and a revision of 80 MB took it to 2.5 GB.

**Cause.** Each watcher's fragments were held until the last had come.

**Fix.** They are passed on as they come. After a move among them, the next replica is asked for that watcher alone, and the events that the caller has had are skipped by their count.

**Cost, and what lost.** The same case peaked at 274 and 336 MB, which is still above the 115 MB that 2.5 MB a stream would give. A reply that is not in fragments is held whole. A budget for those was not built: gRPC queues a whole message for a slow caller, and does not say when it has left.

**Test.** `TestAMoveInTheMiddleOfARevisionRepeatsNoFragment`, which had asserted the holding, and was rewritten.
`TestTheProxyHoldsLittleOfALargeReplyForASlowCaller` is expected to fail.

**Weighed again,** from the code alone. A reply could be passed on piece by piece only below gRPC's API, on both sides. The caller would then have half a message when its replica fails, and the client could no longer repeat the call or move the stream, which is what the proxy is for.

# Keep-alives piled up in an outage

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** 200 leases sent about 9,000 keep-alives to a store that had just returned.

**Cause.** etcd's client asks again twice a second, and each request was queued.

**Fix.** A lease has one request under way. Its reply answers all that were asked before it was sent, in order for callers that need that.

**Cost, and what lost.** A second request for one lease waits for the first one's reply.

**Test.** `TestKeepAlivesThatWaitOutAnOutageAreSentOnceAndAllAnswered` failed without the fix.

# A caller's flood delays its own keep-alives to the proxy

**Status:** not ours. It is a [known issue](../../../docs/known-issues.md#faults-of-clients-and-proxies).

**Found by** a model-run test of the proxy, which saw a delay of 3.6 s.

**How it showed.** On a virtual clock, a caller with a link of 10 MB/s made 2,000 puts of 32 KiB at once. Its next keep-alive took 4.0 to 4.1 s through the proxy, and 3.3 s to a bare gRPC server with no proxy.

**Cause.** The caller's gRPC gives each call with data a frame of 16 KiB in turn. So the keep-alive waits in the caller's own process, for bytes that the proxy has not seen.

**Why no fix.** A call sends its first frame before it can be refused. A limit on calls at once would keep a new stream of keep-alives out behind the same puts. gRPC's server offers no window under 64 KiB.

**Test.** `TestACallersFloodDelaysNoKeepAliveOfItsOwn` is expected to fail.

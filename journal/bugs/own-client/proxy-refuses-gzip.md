# The proxy refused compressed calls

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** python-etcd3 with gzip got `Unimplemented`.

**Cause.** It had no decompressor.

**Fix.** It inflates a request within its budget.

**Cost, and what lost.** None.

**Test.** `TestACompressedRequestCountsAtItsFullSize` failed without the fix.

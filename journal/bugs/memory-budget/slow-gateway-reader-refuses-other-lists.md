# A slow reader of a large list in JSON had others' lists refused

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** While one client read a list of 20 MB at 2 MB/s, another's lists got 503. At 1 MB/s the first was cut off.

**Cause.** The reply kept the one oversize place until its last byte had left. And the kernel took bytes in steps of megabytes, so a steady reader looked stalled.

**Fix.** Once the JSON is built, the claim shrinks to what is still held and steps aside, as in gRPC. HTTP/1 sockets get gRPC's low-water mark.

**Cost.** None was measured. A reply that is too large to step aside still keeps the place, since JSON is not spilled to disk.

**Test.** `TestASlowReaderOfALargeListInJSONFailsNoOther`.

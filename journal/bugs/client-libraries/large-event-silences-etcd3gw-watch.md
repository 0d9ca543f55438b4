# A watch response of over 64 KiB of JSON silenced etcd3gw's watch

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** After a value of 50 kB, Python's etcd3gw heard no more events, and no error.

**Cause.** The gateway wrote a message in pieces, to notice a stalled client. Each became an HTTP chunk, and that client parses every chunk by itself.

**Fix.** Over HTTP/1 a message is one write. Stalls are told by the bytes that the connection has taken (`rpc.Written`).

**Tests.** `TestTheGatewaySendsALargeWatchResponseAsOneChunk`.

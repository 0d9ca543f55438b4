# Endpoint sync kept a client at a read replica that was cut off

**Status:** fixed.

**Found by** a model-run test of an earlier fix.

**How it showed.** One of two read replicas was cut off from its peers. Twenty seconds later, 7 of 14 puts of a Go client that synced every 2 s timed out, and half of its serializable reads were stale. On f7ed10af none did.

**Cause.** Every unfit or silent replica was a [spare address](endpoint-sync-strands-a-client.md). The client passes over a spare only if its connection fails, and a replica that is cut off takes it.

**Fix.** A spare must have announced its stop, or be catching up in its first minute. Cards say when their replica started, so an announcement stops counting once a later run is seen.

**Cost.** [A sync after a crash](sync-after-a-crash-strands-a-client.md) could strand a client again.
[A spare that reached no peer after its restart](cut-off-spare-took-calls.md) still took calls.

**Test.** `TestASyncTakesAClientOffACutOffReadReplica`.

# Behind nginx, a drained replica failed calls

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** One put got 502 at the drain, and another every 10 s until the restart.

**Cause.** A drained replica keeps its port open for HTTP/1, and hung up on HTTP/2. nginx had sent its call by then, and may not repeat a POST.

**Fix.** The replica says nothing for 100 ms. gRPC's clients wait for its settings, and are hung up on as before. A client that has sent a call gets its answer, and GOAWAY.

**Cost.** nginx goes on giving a drained replica its share of calls, each on a new connection. Streams that come that way move only at the stop.

**Test.** `TestADrainedReplicaFailsNoCallBehindNginx`.

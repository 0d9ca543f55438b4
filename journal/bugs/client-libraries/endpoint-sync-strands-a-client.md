# Endpoint sync left a client with one read replica, and a rolling restart cost its lease

**Status:** open in part.

**Found by** a model-run test of clients and connectors.

**How it showed.** A client synced while one of two read replicas restarted. When the other stopped, it had no endpoint, and lost a lease of 30 s.

**Cause.** MemberList names only the replicas that are fit at that moment. etcd's Go client replaces its whole list with the answer.

**Fix.** A read replica that is stopped or drained tells its upstream, and censuses carry that for 15 minutes, in a field that earlier releases ignore. Meanwhile a Go client is refused a list of one, and so keeps what it has.

**Failed try.** Filling a short list with absent replicas broke the promise that those named are fit, and `TestEndpointSyncAtAReadReplicaFindsTheReadReplicasOfItsZone`.

**Cost.** In a zone of two, a Go program's own MemberList or Sync fails while one is stopped. A silent upstream adds 300 ms to a stop.

**What is left.** A client still gets a list of one after a crash or a longer absence, in its connection's first second, or under upstreams of an earlier release.

**Test.** `TestASyncDuringARestartLeavesAClientBothItsReadReplicas`. `TestASyncAfterACrashLeavesAClientBothItsReadReplicas` is expected to fail.

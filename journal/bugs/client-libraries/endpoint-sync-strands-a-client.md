# Endpoint sync left a client with one read replica, and a rolling restart cost its lease

**Status:** open in part.

**Found by** a model-run test of clients and connectors.

**How it showed.** A client synced while one of two read replicas restarted. When the other stopped, it had no endpoint, and lost a lease of 30 s.

**Cause.** MemberList names only the replicas that are fit at that moment. etcd's Go client replaces its whole list with the answer.

**Fix.** Replicas remember for 15 minutes the read replicas that they have lost sight of, and censuses carry those in a field that earlier releases ignore.
If a Go client is told of just one member, the addresses of the zone's restarting replicas follow that member's own: those that told their upstream of a stop, and those that are catching up after a start.
Each has a zero before its port. gRPC then dials it anew, so a sync still takes calls off a paused or dark machine.

**Failed tries.** Naming absent replicas as members broke the promise that those named are fit.
Refusing a list of one did nothing after a crash, and [failed MemberList](member-list-refused-at-a-healthy-read-replica.md).
Naming every unfit or silent replica as a spare covered crashes, but [kept clients at one that was cut off](sync-keeps-a-cut-off-read-replica.md).

**Cost.** That member's client URLs are not all its own, so `etcdctl --cluster` tries the absent ones too, as it does a dead member of etcd.
A silent upstream adds 300 ms to a stop.

**What is left.** A client still gets a list of one after a longer absence, under upstreams of an earlier release, or [while a machine is dark](sync-after-a-crash-strands-a-client.md).

**Tests.** `TestASyncDuringARestartLeavesAClientBothItsReadReplicas`, `TestASyncTakesAClientsCallsOffAPausedReadReplica`, `TestSparesAreTheZonesStartingAndLatelyStoppedReadReplicas`.

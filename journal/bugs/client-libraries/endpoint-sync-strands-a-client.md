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

**Second fix.** A list of under three is filled up with fit read replicas of other zones, drawn by the client's host. That needs no guess at why a replica is silent. Spares may now be of any zone too.
It costs traffic between zones: in a zone of two, a third of the calls leave it. Cards name no region, so a filler can be far away.

The hope was to delete spares. They stay, because a cluster with two read replicas in all has nothing to fill up with. Voters cannot do it, not even as stand-ins for a missing replica:
the next sync may reach the voter, which gives the true membership, and the client then stays with the voters for good.

**What is left.** If only one read replica is fit in the whole cluster, a client still gets a list of one after a longer absence, or [while a machine is dark](sync-after-a-crash-strands-a-client.md).

**Tests.** `TestASmallZoneIsFilledUpToThreeFromAllOthers`, `TestASyncDuringARestartLeavesAClientBothItsReadReplicas`, `TestASyncTakesAClientsCallsOffAPausedReadReplica`, `TestSparesAreTheStartingAndLatelyStoppedReadReplicas`.

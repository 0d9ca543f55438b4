# Endpoint sync after a crash left a client with one read replica

**Status:** fixed for a process that crashes or is paused, and a machine that goes dark. Open for a replica that runs but is unhealthy, if [no other read replica can fill up](endpoint-sync-strands-a-client.md).

**Found by** a model-run test of clients and connectors.

**How it showed.** One of two read replicas was killed, a client synced, and the replica came back. When the other went, the client had no endpoint.

**Cause.** Only a replica that had announced its stop was a [spare](endpoint-sync-strands-a-client.md), since a silent one [may be cut off](sync-keeps-a-cut-off-read-replica.md).

**Fix.** The replica that answers dials the client URLs of its zone's silent ones (`census/down.go`). If the connection is refused, nothing listens there, and the address is a spare.
A firewall can refuse too. A replica behind one [hands the calls back](cut-off-spare-took-calls.md).

**A second fix.** A machine without power, a paused one and one that is cut off from its peers alone all refuse nothing. The last must be no spare, for clients that cannot be handed back.
The knock now hangs up its half of the connection, and only a running process answers that by closing. An address that does not within 200 ms is a spare too.
So one that the asked replica cannot reach at all is a spare, and hands calls back if clients can.

**Left.** A replica that answers but is unhealthy is no spare, and none is remembered for over 15 minutes.

**Cost.** While one replica of a zone is fit, it dials each silent one at most once a second, and a list can wait 200 ms for that. `etcdctl --cluster` tries a crashed replica for 15 minutes.

**Tests.** `TestASyncAfterACrashLeavesAClientBothItsReadReplicas`. `TestEndpointSyncAtAReadReplicaFindsTheReadReplicasOfItsZone` required the list of one, and now requires exactly that one and the spare.
`TestASyncDuringAPauseLeavesAClientBothItsReadReplicas` failed without the second fix, after which the first of these requires the two paused replicas as spares too. `TestASyncDuringACutLeavesAClientAWayBack` is expected to fail.

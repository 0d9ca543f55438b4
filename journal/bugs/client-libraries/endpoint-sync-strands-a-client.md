# Endpoint sync left a client with one read replica, and a rolling restart cost its lease

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** A client synced while one of two read replicas restarted. When the other stopped, it had no endpoint, and lost a lease of 30 s.

**Cause.** MemberList named only the replicas that were fit at that moment. etcd's clients replace their whole list with the answer.

**Fix.** Each replica remembers for an hour the read replicas that were below it, and adds them to a census in a field that earlier releases ignore. A list of under three is filled up with the zone's unfit and absent ones.

**Other ways.** Filling up with voters or other zones would move clients there for good, since their next sync may be answered there.

**Cost.** In a small zone, clients dial a removed replica for up to an hour, and keep one that is unfit. A zone's only read replica is still named alone.

**Tests.** `TestAReadReplicaStaysAnEndpointWhileItRestarts`. Three rows of `TestEndpointsAreTheNearestFitReadReplicas` asked for the short lists, and now ask for the filled ones.

# Four seconds without a majority silenced etcd3gw's watches for good

**Status:** fixed.

**Found by** a model-run test of clients on release 6. Two voters of three were paused for 5 s, and etcd3gw's iterator then blocked for ever, in 4 runs of 4.

**Cause.** Release 6 made a replica that is cut off end every client's stream. The gateway passes that on as a line with `error`. etcd3gw's reading thread dies there, and nothing tells its caller.

**Fix.** The gateway passes on its caller's `User-Agent`. A profile says that a client misses the end of its stream, and the replica keeps those streams (`Hub.hearingEnds`). One that asked for a leader is still ended.

**Not chosen.** Keeping every stream of the gateway, as etcd does. Programs that follow release 6's manual count on the error. So only `python-requests` is exempt, and a caller with no name, which is not known to be any better.

**Cost.** Another program on `python-requests` hears nothing until its replica is back, as on etcd.

**Tests:** `TestAClientThatWouldMissTheEndKeepsItsStreamThroughAnOutage`, `TestAnOutageEndsOnlyTheGatewaysWatchesWhoseCallersWouldNotice`.

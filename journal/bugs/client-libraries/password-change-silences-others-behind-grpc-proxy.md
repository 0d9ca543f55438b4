# Behind etcd's grpc-proxy, one user's new password silenced other users' watches

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** After Alice's password changed, Bob's watch through the same proxy stayed open and heard nothing.

**Cause.** The proxy has all watches on one stream, with the first client's token. That stream ended, and the resumed watches were refused. The proxy passes on no end of a watch but a compaction.

**Fix.** `clients.Proxies` knows a proxy's connection by its watch of `__lostleader`. A refused watch on it is created and then ended as compacted, at its own start.

**Other ways.** Ending every Go client's refused watch in that way would hide `permission denied` from all of them.

**Cost.** The proxy's clients get an error with the wrong reason, where etcd would let their watches go on. A proxy is not recognised on a Unix socket, nor on a new connection until it has asked for that key there.

**Tests.** `TestANewPasswordSilencesNoWatchBehindEtcdsProxy`.

# Behind etcd's grpc-proxy, one user's new password silenced other users' watches

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** After Alice's password changed, Bob's watch through the same proxy stayed open and heard nothing.

**Cause.** The proxy has all watches on one stream, with the first client's token. That stream ended with an error. The proxy passes on no end of a watch but a compaction.

**Fix.** `clients.Proxies` knows a proxy's connection by its watch of `__lostleader`. Its stream is moved, and a watch that is then refused is created and ended as compacted, at its own start. A first try left out the move, on the wrong guess that the proxy passes for a Go client.

**Other ways.** Ending every Go client's refused watch in that way would hide `permission denied` from all of them.

**Cost.** The proxy's clients get an error with the wrong reason, where etcd would let their watches go on. A proxy is not recognised on a Unix socket, nor on a new connection until it has asked for that key there.

**Tests.** `TestANewPasswordSilencesNoWatchBehindEtcdsProxy`.

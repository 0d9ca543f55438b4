# Behind etcd's grpc-proxy, one user's new password silenced other users' watches

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** After Alice's password changed, Bob's watch through the same proxy stayed open and heard nothing.

**Cause.** The proxy has all watches on one stream, with the first client's token. That stream ended with an error. The proxy passes on no end of a watch but a compaction.

**Fix.** `clients.LikeProxy` knows a proxy by its requests. Its stream is moved, and a watch that is then refused is created and ended as compacted, at its own start. A first try left out the move, on the wrong guess that the proxy passes for a Go client. A second knew the proxy by its connection, which failed [at a restart](restart-silences-watches-behind-grpc-proxy.md) and [behind nginx](proxy-behind-nginx-still-silenced.md).

**Other ways.** Ending every Go client's refused watch in that way would hide `permission denied` from all of them.

**Cost.** The proxy's clients get an error with the wrong reason, where etcd would let their watches go on.

**Tests.** `TestANewPasswordSilencesNoWatchBehindEtcdsProxy`.

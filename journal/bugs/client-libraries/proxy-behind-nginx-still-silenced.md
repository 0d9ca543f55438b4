# With nginx between etcd's grpc-proxy and the cluster, a new password still silenced other users' watches

**Status:** fixed.

**Found by** a model-run test of the fix for [a new password behind that proxy](password-change-silences-others-behind-grpc-proxy.md).

**How it showed.** After Alice's password changed, Bob's watch stayed open and heard nothing.

**Cause.** A replica knew the proxy by the address from which `__lostleader` was watched. nginx gives each stream a connection of its own.

**Fix and cost.** The same as for [a restart](restart-silences-watches-behind-grpc-proxy.md): the stream itself shows that it is the proxy's.

**Tests.** `TestANewPasswordSilencesNoWatchBehindEtcdsProxy`, through nginx.

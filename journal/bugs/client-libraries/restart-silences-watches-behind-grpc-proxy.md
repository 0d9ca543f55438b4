# A restart silenced watches behind etcd's grpc-proxy once their token had expired

**Status:** fixed.

**Found by** a model-run test of the fix for [a new password behind that proxy](password-change-silences-others-behind-grpc-proxy.md).

**How it showed.** After a clean restart, a watch older than a token's TTL stayed open and heard nothing, in 3 runs of 6. etcd 3.7.4 has the same fault.

**Cause.** A replica knew the proxy by a watch of `__lostleader` on the same connection. If the resumed watch came first, it got the plain refusal, which the proxy swallows.

**Fix.** `clients.LikeProxy` knows the proxy by the stream's own headers and creates, so the first is enough. The table of connections is gone.

**Cost.** Another client is taken for the proxy if it uses grpc-go with neither `client-api-version` nor require-leader, and all its watches ask for progress and previous values, and for no ID, filter or fragments. Its refused watch then ends as compacted, with the true reason in `cancel_reason`. It is allowed nothing more.

**Tests.** `TestEtcdsProxyIsKnownByItsFirstRequest`.

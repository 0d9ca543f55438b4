# Behind etcd's grpc-proxy, a Node client's ended watch silenced all later watches of its key

**Status:** fixed.

**Found by** a model-run test of the fix for [a new password behind that proxy](password-change-silences-others-behind-grpc-proxy.md).

**How it showed.** Bob's Node program got its error and watched again. That watch heard nothing, and nor did a later `etcdctl watch` of the key. A real compaction had the same effect.

**Cause.** The proxy keeps a watch that has ended until its clients cancel it, and npm's etcd3 never does. It merges a new watch into any other of the same keys whose last header is no later, ended or not.

**Fix.** On a proxy's stream, the response that ends a watch as compacted has revision 2^63 − 2 in its header, so the proxy takes that watch to be ahead of all others. The number is put in after `sign`, which would have reads wait for it.

**Other ways.** Letting a proxy's watches go on after a change of password, as etcd does, would let anyone with a stolen token pass for a proxy and keep listening. The header cannot be hidden from the proxy's clients: the proxy takes no response after the one that ends the watch.

**Cost.** Those clients see that number. As with etcd, which puts 0 there, they must not resume from it.

**Tests.** `TestAnEndedWatchSilencesNoLaterOneBehindEtcdsProxy`.

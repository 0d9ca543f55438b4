# Behind `etcd grpc-proxy`, one watch got another's events

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** The watch of `/a` got the event of `/b`, and the other none.

**Cause.** That proxy ignores the IDs that are asked for, and numbers watchers from zero.

**Fix.** A confirmation with another ID ends the stream, with an error that names the way out. At a server that is not Swapline, the first create goes alone, so the check cannot be passed by chance.

**Cost, and what lost.** One round trip for each stream at such a server. Making the pair work lost: its confirmations come in any order, so nothing ties them to requests.

**Test.** `TestAnEndpointThatIgnoresTheIDsOfWatchesIsRefused` failed without the fix.

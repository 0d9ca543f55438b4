# A guest's request had every right if authentication was turned off on its way

**Status:** fixed from cluster version 7.

**Found by** the model that wrote [the proxy's own check](proxy-lends-its-certificate.md), from reading.

**How it showed.** A user with no rights called the TCP port of a proxy that has a certificate. The request passed the proxy's check, and was held on the link while root turned authentication off. A put, a read, a new role, a watch and a keep-alive were all carried out.

**Cause.** The proxy asked whether authentication was on, and a replica carried the request out later. No check in the proxy can close that gap.

**Fix.** The proxy marks such a call with the header `swapline-guest`. The replica passes the mark on in the credential, where a certificate's name would be. The one function that identifies a caller refuses a marked one while authentication is off, so the state that carries a request out is the one that judges it.
A stream of keep-alives left its credential out while the replica's file had authentication off. A guest's no longer does.

**Options that lost.**

| Option | Why |
|---|---|
| Take `grpcgateway-accept`, which release 6's proxy sends already, for the mark | The client sends it too, for a user with a password while authentication is off. That caller must be served |
| A flag on the log's entry | A batch of keep-alives has many credentials, and reads through a peer and a watch's lasting rights have none of those flags |
| Delete the proxy's check, and its round trip | etcd and release 6 ignore the header. A restore can take a cluster back to version 6 |

**What is left.** In front of etcd, below cluster version 7, and behind release 6's proxy, there is only the proxy's check. An entry of version 6 must apply as it does on release 6.

**Cost.** One more header is looked for in each call that has a token. A guest's write takes 6 more bytes of the log.

**Test.** All five cases of `TestARequestOnItsWayGainsNoRightWhenAuthenticationIsTurnedOff` failed without the fix.

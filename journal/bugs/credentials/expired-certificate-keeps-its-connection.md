# An expired certificate went on working on its open connection

**Status:** fixed.

**How it showed.** A client whose certificate had expired read, wrote and watched for as long as it stayed connected. So did a peer. Short-lived certificates are often used in place of a revocation list, and then nothing could cut a machine off.

**Cause.** Only the handshake looked at dates. Open connections were checked again only when a file changed.

**Fix.** The same recheck notes when each connection's chain runs out, and keeps the earliest of those times. It walks the connections only once that has passed, so no call pays for it.
An issuer's expiry counts too. One that has been renewed in the file of authorities counts with its new date, or a whole fleet would be cut off together on the old one.

A timer for each connection was not chosen: it would follow the monotonic clock, and miss a wall clock that is set.

**Cost.** A connection keeps the certificate that it began with. So a client or peer with a renewed one is still cut off once, when the old one expires, and calls in flight then fail.
A cluster whose peer certificates expire now stops at that moment, and not at its next reconnection. Nothing was built to move a connection gently beforehand.

**Tests.** `TestAConnectionEndsWithItsCertificate`, `TestExpiredClientLosesItsOpenConnections` and `TestExpiredPeerLosesItsOpenConnectionsUntilItIsRenewed` failed without the fix.

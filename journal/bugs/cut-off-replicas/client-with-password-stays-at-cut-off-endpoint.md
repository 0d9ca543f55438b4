# A client with a password never left the cut-off one of two endpoints

**Status:** fixed.

**Found by** a model, while it fixed [short leases behind a cut-off endpoint](short-lease-lost-behind-cut-off-endpoint.md).

**How it showed.** Go clients with a password and two endpoints lost leases of 5 s, and a watch had heard nothing after a minute.

**Cause.** The client takes its endpoints in turn, and logs in before each stream. The login can succeed only at the good endpoint, so the stream always gets the other.

**Fix.** A cut-off replica refuses such a stream, tells its connection to go away, and greets the next connection from that host 1 s late. Meanwhile the client has one endpoint.
It is only done to Go's client, for a watch or keep-alive stream with a token. That client has just logged in, and so has another endpoint.

**Failed tries.** `REFUSED_STREAM` makes gRPC try the next endpoint by itself, but not once the stream's context has been asked for, which the client does at once.
The first version came after the check for a leader, which every keep-alive stream asks for, and so did nothing at a follower.

**Cost.** Another client on the same host, or behind the same proxy, can be the one that is greeted late. A Go client that was given a fixed token and only
that endpoint opens no watch there while it is cut off, and its reads can wait for the new connection.

**Test.** `TestClientWithAPasswordLeavesTheCutOffOneOfTwoEndpoints` failed without the fix. Of 40 clients, 16 to 22 lost a lease of 3 or 5 s before, and none after.

# A dark endpoint costs a Go client with no pings its leases

**Status:** open, as a [limit](../../../docs/known-issues.md). No change of the server can mend it.

**Found by** a model-run test of leases. 90 clients with default settings had all three voters as endpoints, and leases of 3, 10 and 30 s at one follower. All that follower's packets were dropped, and all 90 lost their leases, as they do on etcd 3.7.

**Cause,** from the client's `lease.go`:

1. It has one keep-alive stream, and opens another only when `Recv` on that one fails. The stream has no deadline.
2. With no pings, `Recv` fails only by a packet from the endpoint, or when the kernel gives up, after many minutes.
3. It gives a lease up by its own clock, one TTL after the last answer on that stream.

A dark endpoint sends no packet, and nothing that comes on another connection reaches any of the three. So a server can act only before the dark, or on the lease itself.

| Option | Outcome |
|---|---|
| End each stream after a renewal, so that none is open for long | Tried in a patched build: 90 of 90 were still lost. The client takes its connections in turn, and the dark one still counts as ready. By that reasoning it would also trap the holders that were at healthy endpoints |
| Close the connections as well | Not built. The client dials all its endpoints again at once, so one is open at nearly any moment at which the dark can begin |
| Prolong the leases that a silent replica was renewing | Not built. The client still gives them up, and never renews them again. Their locks would only be held for longer |
| Answer with a longer TTL than the lease has | Not built. A holder would go on believing in a lease that has ended |
| Another replica takes over the address, and resets the connections | That is a load balancer's work, and outside the store |

**What changed.** The guarantees advised two endpoints and a TTL of 3 s, which the case proves too little. They now also name [the pings and the TTL of 30 s](../../decisions/leases/clients-in-the-dark.md).

**Tests.** `TestGoClientWithNoPingsKeepsItsLeaseWhenItsEndpointGoesDark` is expected to fail. `TestAFleetKeepsItsLeasesWhenAReplicaGoesDark` passes with pings.

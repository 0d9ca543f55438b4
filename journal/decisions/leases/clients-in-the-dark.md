# Clients of a zone that goes dark

**Status:** current.

When a zone went dark for 40 s, 31 of 100 Go clients with default settings lost leases of 30 s. With gRPC's pings, none did. The manual and `examples/agent` omitted that setting.

A dark replica closes no connection, so the client goes on sending its keep-alives there. No other replica can tell it to move.

| Option | Verdict |
|---|---|
| Prolong the leases that a silent replica was renewing | Not built. Their holders may have gone dark with it, and would keep their locks. |
| Pings from the client | Chosen. Go allows one every 10 s at most, and we wait 3 s for the answer. |

The client renews after a third of the TTL, so the other two thirds must cover 13 s, an election and a retry. The agent's lease of 10 s could not, and is now 30 s.
Its reads and reports also have deadlines, and it retries after a random pause.

`TestAFleetKeepsItsLeasesWhenAReplicaGoesDark` pauses one of three replicas under 20 agents. All have renewed elsewhere within 17 s. With the pings taken out, an agent loses its lease. The settings for Python and Node in the manual have not been run against a dark replica.

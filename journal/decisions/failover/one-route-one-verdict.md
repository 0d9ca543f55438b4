# One route, one retry loop, one verdict

**Status:** current.

## The problem

A keep-alive passed five layers that retried: the stream, the renewer, the detour, the courier and the next hop. About thirty predicates said whether a replica could serve, and three loops polled them.
Leases of 3 s fell between them. At a follower that was cut off with its leader, 5 to 12 of 30 were lost. At a replica that heard its peers and was not heard, all 30 were.

The budget is small. etcd's Go client renews such a lease every 1.5 s, pauses 0.5 s before it opens another stream, and may give up 3 s after its last answer. So a replica has under 1 s to answer or refuse, and the client has one try.

## Relays

| Option | Verdict |
|---|---|
| The judge switches the route when the straight way seems dead | One call at a time, but a wrong guess cancels an answer that was coming, and a leader's hiccup sends everyone's writes round. Not built |
| A preferred relay, with a probe of the straight way now and then | Needs a probe, which a path that passes small packets would fool. Not built |
| **Repeatable calls race, and the winner becomes the route** | Chosen. The straight way is always tried, so there is no probe. Writes follow the winner, or try relays after refusals |

A member refuses to relay while it has a call out with a relay, which rules out circles with no hop count. A call to a relay is marked as a read replica's would be, so the third release passes it on.
A relayed read index is believed only with the relay's history, or while the member hears its leader: a member with no leader could otherwise answer from a file that has forked.

A read replica keeps a connection open to one standby voter while it renews leases. At round trips of 240 ms the dial alone would use up the budget.

That was not enough. With ten copies of `TestLeaseOfThreeSecondsOutlivesTheMoveOfItsOnlyEndpointFarAway` on four cores, 7 of 30 runs lost a lease while a call waited for twice the last answer's time
before it took a relay. With an eighth more in place of twice, 2 of 30 did. [Going by the holder's deadline](../leases/short-lease-budget.md) mended it.

## The verdict

Hearing is not evidence of being heard. So besides silence, an unanswered keep-alive makes a replica partitioned, after 800 ms. A late leader has said so by then, and an election shows in the peers' reports. Either excuses the wait.
The batch goes on after its clients are sent away, and its answer ends the verdict and lengthens the limit to twice what it took.

**Cost.** A follower whose path suddenly takes over 0.8 s sends its Go clients away once. That cannot be told from a cut in time.

## Five wrong turns

Each was found with Go clients on real processes: twelve behind the test proxy, or thirty behind a packet filter.

| What was lost | Why | Now |
|---|---|---|
| 2 leases, with small packets only | Later batches were answered through a relay, so the first two took the way for merely slow, and never tried one | A call that later ones have passed takes a relay |
| 12 or more, with 300 leases on each stream | Small batches were answered and large ones were not. The verdict went by the last answer | It goes by the oldest call that has none |
| 1 to 4 of 30, with a verdict in time | The client picks its next endpoint blindly, and a second try at the sick one costs 0.55 s | A holder of a short lease is told to go away, so that the endpoint is out of its turn just then. Longer leases are spared the reconnection |
| 3 to 11 of 30, in about one run of ten, at a leader whose packets were dropped | It never heard of its successor, and counted itself as the leader that it heard. Two other rules were changed on a guess before a trace showed that | Only another member's bytes count. The verdict came after 0.6 to 1.0 s, where it had taken up to 1.9 s |
| 1 of 30, in 5 of 16 runs on crowded cores | Probably the absence, which began only 30 ms before the client's next try | It is centred on that try. 1 of 80 such runs still lost one lease, with the verdict in time and no trace of that client |

That left a margin of about 170 ms. [It is now 600](../leases/short-lease-budget.md).

## What stayed

The judge's findings, such as fit and following, still choose donors and helpers: they are about peers, and change at every heartbeat. The store's flag of a dispute is still read below `health`.

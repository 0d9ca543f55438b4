# Zones, the leader's place, draining and discovery

**Status:** current.

**Problem.** A fleet of 250,000 machines spans zones. The next leader landed in any zone, a lagging voter took gigabytes from any zone, and clients could not find read replicas.
A stop sent every client away in one instant, and a rolling restart left three replicas with 932, 568 and 0 watchers, for good.
[Scaling](../../../docs/scaling.md#zones) and [operations](../../../docs/operate/upgrade.md#draining) have the rules.

## The leader's place

Zone and priority last for a run, so they travel in a link's greeting. The third release ignores them, and counts as priority 0.

| Option | Why not |
|---|---|
| Shorter election timeouts for preferred voters | It does nothing once another voter leads, which is the usual case after the preferred one returns |
| The preferred voter campaigns | Pre-votes are refused while a leader is heard, and forcing it would depose a leader for a voter that may be behind |
| The leader hands over (chosen) | |

Being fit is not enough to be given the lead. A voter that hears only the leader is fit, and a hand-over to it would raise the term and elect nobody. So reports say whether their sender hears a majority.
A voter that is stopping would have been given the lead straight back, so it now tells the others that it is unfit. It stays fit in its own eyes, or the read replicas below it would count as cut off until they had moved.

## One census

The unreleased b32ac4e sent counts of streams by zone up in every ack and down in every beat, and members polled each other as well. Discovery needs names and URLs, which that could not carry.
Here one card for each replica serves discovery, balance and the search within a zone. Cards go up only when they change, and come down only when somebody asks, so an idle tree sends nothing more than before.
A census of 1,000 read replicas is about 150 KB, by reckoning. That size has not been run. Cards are JSON, since they ride in the feed's acks.

etcd's client connects to every endpoint that it is told of, so a zone of 300 read replicas would cost each client 300 connections. Each host gets 16, by rendezvous hashing.
For 2,000 hosts and 100 replicas, the test requires each replica's share to be within 25% of the mean.

A failed census must not shorten a client's list to the one replica that is cut off. So it gives the last list, or an error, on which the client keeps what it has.

## Balance

The rule is b32ac4e's: each replica compares itself with the mean, and all above it shed while one is starved. That build kept a table of connections that had lost a stream, with its own clean-up.
Two numbers on the connection do the same. Its cap of 200 moves a second is gone: a moved stream lands anywhere, so filling one empty replica of five takes four moves for each stream that it gains,
which is 72,000 moves for 90,000 clients. At 3% a second, a model of that ends within 90 s.

Keep-alive streams are not moved, since Go's client pauses for half a second before it opens another.

## Draining

A gRPC client that is told to go away connects again at once, and would use the replica again. So a drained replica closes new HTTP/2 connections, and keeps HTTP/1 for probes and for the command's own polling.
That leaves no way to call it back, and a restart of a replica with no clients costs nothing, so there is no undo.

The first test of it failed for its own reason: it took the progress notice that precedes a move for a missed event.

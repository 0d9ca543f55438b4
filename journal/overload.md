# Refusing calls under overload

## The problem

The front end began with one limit, 32,768 calls in progress. Under overload it was never the one that
mattered. The poller yields to its handlers, so the excess waited unread in the sockets, with keep-alives
behind it. Calls were then served after their clients had given up, and read rounds timed out in the
scheduler's queues. Those failures were `Unavailable`, which clients retry, so the load grew.

## Options

- **A lower limit on calls.** 20,000 concurrent reads are a load that we must hold.
- **The count of runnable goroutines.** One write to a key that 8,000 clients watch makes 8,000 of them.
- **The time that a poller takes to get round its ready sockets.** That is how long input waits. Three slow
  laps in a row rule out a pause and its backlog. Chosen (`f6b0f03`), and the only one built.

A refusal is etcd's `too many requests`. Clients do not retry it, and for a write it means "no effect",
which `Unavailable` does not. The price is that a read refused by one overloaded replica does not move to
another by itself.

## Measured

Three replicas sharing two cores of a busy machine, 6,000 connections, 35,000 requests/s offered for 10 s.
One run each.

| | Before | After |
|---|---|---|
| Requests answered a second | 7,599 | 12,200 |
| Keep-alive p50, p99 | 8.9 s, 17.3 s | 0.59 s, 3.4 s |
| Calls that ran into their deadline | 269,598 | 77 |
| Anonymous memory of a replica | 284 MB | 163 MB |

A refusal still needs a read and a write, so it is not much cheaper than a one-key read. Reads waited up to
5 s in both runs: the 500 ms limit does not hold on a replica that is this far short of processors.

# Two promises about keep-alive streams

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

Fixes for short leases changed how the manual words two promises. Both hold in substance, and the code stays.

## A replica that cannot renew ends the stream after 1 to 2 s

Go's client is moved after 0.7 s. The upper bound lets a client move in time, and is kept. The lower one keeps a hiccup from reaching a program.
Other clients [get their full second](../bugs/cut-off-replicas/cut-off-replica-ends-streams-too-soon.md). Go's `KeepAlive` and `KeepAliveOnce` retry `Unavailable` and never pass it on, so
what counts is when a program's channel closes. Eight clients of each kind, with one endpoint and leases of 5 s, went through one cut of each length:

| Channels closed | Cuts of 0.9, 1.2, 1.5, 1.8 and 2.1 s | A cut of 2.6 s |
|---|---|---|
| The second release, at a follower or a read replica | 0 | 0 |
| Now, without require-leader, or at a read replica | 0 | 0 |
| Now, with require-leader at a follower | 0 | 6 |

So nothing reached a program within the promised 2 s. The last figure is a cost. Those clients opened a new stream sooner, and it was refused with `no leader`, as a new call is
after one election timeout. The promise allowed that, since a stream could end after 1 s. A program that calls the bare stubs over the Go client's connection does see the end at 0.7 s.

Waiting the full second was turned down. The client asks up to 1.5 s after its last answer and pauses 0.5 s before it moves, which would leave nothing of [a lease of 3 s](../bugs/cut-off-replicas/short-lease-lost-behind-cut-off-endpoint.md).

## A require-leader stream ends after three election timeouts without a leader

A keep-alive stream stays open at a member that reaches the leader only [through another](../bugs/cut-off-replicas/short-lease-lost-with-the-link-to-the-leader.md). The promise keeps a client from
waiting at a replica that can do nothing for it. That stream is not waiting: the leader commits each of its keep-alives. Ending it would lose a lease that can be kept.

`TestKeepAliveStreamHasALeaderOnlyWhileItsDetourLeadsToOne` holds both sides. A watch at that member ends with `no leader` while the keep-alives are answered.
Once the only peer that it hears has lost the leader too, the keep-alive stream ends with that error, and a new one is refused.

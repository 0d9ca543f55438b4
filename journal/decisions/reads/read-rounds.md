# The read path: rounds, and how a read index is proved

**Status:** current.

## The problem

Nine reads in ten are linearizable, 54,000 a second, and none may trust a clock. Raft's ReadIndex costs a broadcast to
every peer and an answer from each, so it has to be shared. Sharing adds waiting, and a follower pays two round trips:
one to the leader, and one from the leader to a majority. The first run on separate machines showed what that means: at
the full load a serializable read took 8.7 ms at the median, and a linearizable one 21.5 ms.

## What was built

All share one round among the reads that arrived before it started.

| Design | Commit | Idea |
|---|---|---|
| One round in flight | `7d6392c`, `TRIAL=serial-rounds` | etcd's way: the next round starts when the last has ended |
| Raft's follower reads | `7d6392c`, `TRIAL=raft-reads` | Rounds overlap, 1 ms apart. Each follower's is a broadcast by the leader |
| Merged at the leader | `07e464a` | Rounds overlap. A follower's joins the leader's next round |
| **Polls** | `6e4542c` | The asker gets the leader's commit index and other voters' terms at once |

## Measurements

Five 8-core virtual machines and four more for the load, a quarter of the Tidewater rates on 2,000 connections, a small
file, 8 s a run, every answer checked. The network runs through user-space tunnels: 3 ms round trip when idle, and 5 to
8 ms under load, varying from minute to minute. So compare only within one table. "Far" adds 18 ms between replicas and
9 ms to the client. Latency is of linearizable reads, p50 / p99 in ms, and CPU is the cores that all replicas used.

| | Near, two runs | CPU | Far, one run | CPU |
|---|---|---|---|---|
| One round in flight | 20.0 / 37.9, 24.1 / 50.2 | 5.0, 5.0 | 88 / 152 | 4.9 |
| Raft's follower reads | 20.5 / 39.9, 20.0 / 37.9 | 5.8, 5.8 | 64 / 131 | 5.8 |
| Merged at the leader | 13.1 / 27.6, 17.4 / 39.9 | 5.9, 5.7 | 68 / 90 | 5.5 |

Ten minutes later, after small batches had also been made to wait out the spacing:

| | Near, two runs | CPU | Far, one run | CPU |
|---|---|---|---|---|
| Merged at the leader | 22.0 / 45.1, 18.4 / 32.3 | 4.9, 4.8 | 56 / 66 | 4.8 |
| **Polls** | **12.5 / 25.6, 9.2 / 20.0** | 5.0, 4.8 | **36 / 47** | 4.4 |

## Why polls

Overlapping rounds bought latency with about 15% more CPU, and the three first designs differed less than the network's
noise. I had expected merging at the leader to save much more than it did: 6% of the leader's CPU. All three keep the
second round trip, so the way forward was to remove it.

The leader's heartbeat only finds out that a majority has not moved to a later term. Anyone can find that out. A later
leader needs a majority's votes, and each voter moves to its term before it votes. So if the leader names its commit
index and term, and a majority of *its* configuration is at or below that term, all after the read began, then no later
leader had acknowledged anything when the read began. The asker counts itself and the leader, so among five it needs
one more answer: four messages, where the leader's broadcast alone was eight.

- Asking every voter each time would cost twice the messages of the old design. A poll asks those that answered last,
  and asks all only when it has taken twice as long as usual. A paused voter costs each replica that delay once.
- An answer counts for all earlier polls too. It carries a number drawn at each start, or an answer to the previous
  process, delayed in a paused peer, could confirm a read of this one.
- The leader sends its list of voters with its answer, because a replica that is waiting for a file may know an old
  list, or none. The first fault run found the "none": a blank learner panicked on an empty list.
- A follower that reaches the leader but no other voter falls back to having the leader poll. Read replicas always ask
  their upstream.

The cost is that the proof is ours and no longer the library's. It is one function, with a table of cases, and the
fault checker's linearizability test runs over it.

## A replica that is behind

A round's index is only useful once it is applied. The round waits up to 15 ms for that. The starting design said "a few
milliseconds", but under CPU pressure forwarding costs more than waiting, and would feed the pressure. After a miss, the
replica forwards without waiting until it has passed the missed index. The forwarded read carries its index, so the
helper needs no round of its own. At most 4,096 calls are out at once, now with
[up to 64 reads each](crowds-of-readers.md): an overloaded three-replica run without that bound
reached 4.2 GB in one replica.

## Dividing the 500 ms

The first budget gave a round 300 ms to get its index and a read 400 ms in all, which left 100 ms for everything that
the server cannot time. After a real power cut of all five machines, two refusals reached their client after 501 and
509 ms. The limits are now 220 and 300 ms (`c333dcc`).

When a partition healed under the full load, reads on the returning replica stalled for about 300 ms, which was most of
that run's 0.16 late-read seconds. I found a cause by reading: a read whose three helpers all failed to connect spent
the rest of its time waiting for a file that was still on its way. Since `7d72105` it tries the helpers again every
10 ms, and a replica that has had no leader for an election timeout refuses after 20 ms so that its clients move. The
next run had the same stall and the same 0.16, so that was not the cause.

The cause was the benchmark's partition proxy. To learn which replica had dialled, it read every descriptor of every
replica, 40,000 in all, for each new connection. It now tries the likely ones first (`0870242`). With one and the same
server at a quarter of the rates, two runs each, the longest read after the heal went from 312 and 298 ms to 53 and 48 ms,
and the longest write from 334 and 207 ms to 50 and 47 ms. What is left is the 50 ms between two dials.

## Review of the later changes

A model that had not written them read the changes since the first release, above all the round that starts with each pass of a lingering poller. It found no fault.
Those change only when a batch leaves. A round takes its reads under the batcher's lock and asks for its index afterwards, so no read can join one that has begun.
The same holds at each hop of a read replica's question, and a serializable read that is promoted joins a new round. The poll under a
[barrier](../writes/long-commands.md#review) was searched separately.

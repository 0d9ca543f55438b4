# Polls that share nothing slow with writes

**Status:** current.

## The problem

Every linearizable read waits for a [poll](read-rounds.md). A follower's poll took raft's lock three times at home, and once at each of the two members that it asked.
The leader's answer then stood in one queue with the entries: in its outbox, in the socket, and behind the goroutine that decodes and appends them. So whatever held up
replication held up every read's index: a large entry, compression, or a thread that lost its processor with the lock in hand.

## The lock

Polls need five facts: the term, the leader, the commit index, the voters, and whether raft runs. Raft now publishes a copy of them. The copy may lag, but never behind what
anybody else has been told. A follower that applied entry 10 while the leader still answered 9 could serve a new value, and then another replica an old one. So the copy is
published before each `Ready` is handled, and before each report, which also names the commit index.

Elections and unproven disks asked the same questions, and shared the table of answers. Their reasoning depends on an answer's place among votes and reports on one link.
They now have a table of their own, and go on as before.

## The link

| Option | Verdict |
|---|---|
| Let answers pass entries in the outbox | They would still wait in the socket, and for the reader |
| A call on the urgent connection | Two more changes of goroutine at each end, and the peer's disk is not vetted on that connection |
| A third connection to each peer | It needs its own greeting, and its own way of failing |
| **The way back of the two links that exist** | Chosen. Each was idle but for rare notices, and has a reader that never takes raft's lock |

A question goes back along the peer's link, so it reaches only a process whose greeting was welcomed. A peer of release 5 is asked the old way.
Answers no longer count as signs that the leader lives, since they no longer show that its raft moves.

## TLS

A sender wrote to an idle plain link itself, but woke a goroutine under TLS, since `crypto/tls` cannot resume a write that the kernel took in part. Records that find no room
now stay in a buffer under it. `BenchmarkEcho`, a round trip of small frames, in two runs:

| | Through the goroutine | Direct |
|---|---|---|
| Plain | 45, 39 µs | 16, 19 µs |
| TLS | 51, 50 µs | 22, 22 µs |

## Compression

Between machines without TLS, the leader compressed entries under raft's lock, which took that from 3.6 to 9.2 µs a write. A goroutine now does it. Small appends still leave
at once unless one is ahead of them. That change was not timed.

## What it gained, and what is left

With 66,000 requests a second in plain text, one run each, the median read went from 2.17 to 1.84 ms and its p99 from 5.7 to 4.1. CPU did not change (103 and 106 µs a request).

A read still waits for its own applier to reach the index. With the host stealing six cores, that wait and the forwarding after it were the larger part of the tail, at a p99 of
36 and 132 ms against the index's 42. Small lists, which are two reads in five there, stayed with their helper even once their own file had caught up. They now leave it, as reads of one key did.

Answering early, when no entry up to the index touches the key, was not built: the reply's revision must cover those entries,
and only applying them tells how many succeed.

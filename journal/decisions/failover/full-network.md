# A full network must cost time and nothing else

**Status:** current.

## The problem

On five separate machines no run of the full load had passed every gate. With the clients on 100 machines the cluster
collapsed, lost leases and stayed down ([many-machines](../../measurements/many-machines.md#the-swap-with-clients-on-many-machines)). The
first cause had not been shown.

The voters below were virtual machines of 8 cores. Each one's traffic passes through a user-space tunnel of one thread. The
clients were on 16 machines of four cores, or on 80 of one core. The hosts were shared: one voter or another lost up to 1.3
cores to its host for minutes at a time. Each figure is from one run, so small differences mean nothing. "Before" is `b9ed5fa`.

## What fills first

Every voter was sampled each second: the tunnel's CPU, packets, TCP's counters and each peer socket. This is the leader,
before, with the full load from 80 machines. It was also losing 0.7 of a core to its host.

| Second | Tunnel | Packets out | Longest round trip to a peer | Retransmissions | Reads refused | To peers |
|---|---|---|---|---|---|---|
| 0 | 21% | 2,400 | 13 ms | 0 | 0 | 0.2 MB |
| 1 | 76% | 30,500 | 138 ms | 52 | 0 | 32 MB |
| 2 | 91% | 40,900 | 293 ms | 372 | 7,900 | 28 MB |
| 3 | 98% | 56,600 | 305 ms | 8,171 | 22,100 | 11 MB |
| 6 | 98% | 57,900 | 469 ms | 2,061 | 25,200 | 3 MB |
| 20 | 98% | 40,700 | 1,248 ms | 3,247 | 20,100 | 2 MB |

1. **The leader's tunnel fills first, and its links to its followers queue,** before any refusal and with almost no loss. Each carried 9 MB/s, and
   polls wait behind the entries.
2. Past 40 ms the kernel stops waiting for a reply to carry its acknowledgement. A call then takes four packets and not three.
3. Past 220 ms rounds fail, with `Unavailable`. Clients retry that at once, for 5 s. A replica that was offered 10,800
   linearizable reads a second refused twice as many.
4. Keep-alive streams end after 2 s and their clients connect again: 8,800 sockets became 12,000.
5. Heartbeats still trickle through, so the lease clock runs while no renewal commits.

The first step is the network's. The last three were ours, and kept it full. From 16 machines the same load passed every
gate even before: the tunnel sends many packets together if they go to the same machine. So last time's failures from a few
machines were probably those machines' own.

## Packets

One second on a follower, before, with 14,000 calls from 16 machines:

| Packets | In | Out |
|---|---|---|
| Requests; replies and events | 14,000 | 15,100 |
| Bare acknowledgements, clients | 14,000 | 4,800-5,900 |
| Window updates and bandwidth probes | 1,700-1,900 | |
| Peers, both ways, a third of them bare acknowledgements | 4,900-8,100 (the leader: 15,200) | |

Headers, data and trailers already shared a packet, and no connection was idle for long enough to get TCP's keep-alive. Three
packets a call are the floor, and three quarters of the total. **So there was little to cut:** a follower went from 56,500-58,000
a second to 53,400-56,200, about 4%. The cure had to be elsewhere.

## Remedies

The full load from 80 machines for 25 s, with no fault. Each row adds to the one above, with the same seed and leader.

| | Answered a second, of 70,000 | Reads failed | Writes failed | Read p50 | Late-read seconds | Leases lost |
|---|---|---|---|---|---|---|
| Before | 22,987 | 997,783 | 107,988 | 5.8 s | 20.0 | 29 |
| Reports of lateness, fewer peer messages, fewer probe packets | 65,155 | 97,110 | 25,010 | 48 ms | 12.1 | 0 |
| Compressed entries | 67,490 | 55,201 | 8,548 | 40 ms | 9.5 | 0 |
| Waiting before forwarding (`54ba775`) | 70,040 | 0 | 0 | 25 ms | 3.7 | 0 |

A longer run before, with another leader, answered 5,715 a second. The first three remedies were not timed apart, except that a
run without the probe change answered 66,615: its gain is below the noise.

**Reports of lateness (`94a19e8`).** A refusal that invites a retry is right when one replica is slow, and wrong when all are. A
replica cannot tell alone, so each says in its report whether its rounds or renewals are late. When most do, reads are refused
with `too many requests`, writes give way, and keep-alive streams stay open. A budget for retriable refusals was not built: a
replica that is cut off must send all its clients away. "Late" is measured from the quickest round under the same leader, so that
distance does not count. It must last three heartbeats while the leader is heard, so that an election does not.

**The lease clock runs slow, and does not stop.** Stopped, it would keep a dead holder's lock for as long as an overload lasted.
It runs at a tenth when most voters report late renewals, and at half when some do. Slowing only the leases of the slow replica's
clients would be better, but needs each renewal's origin in the log. Go's client still gives up after one TTL of silence.

**One sick voter therefore doubles every abandoned lease, and that stays.** Three ways out were weighed by reading, and none was timed.

| Option | Why not |
|---|---|
| Slow only the leases last renewed through that voter | A holder that has just moved there has no renewal in the log to show it, and it is the one at risk |
| Cap what a lease gains at the few seconds that a client needs to move | A holder with one endpoint cannot move. And "some" is also what a leader sees of a full network, when the others' reports do not reach it |
| Stop believing a voter after a minute | Its clients are sent away only if a commit takes 2 s, so some stay, and new ones keep arriving |

None would break the promise that counts from the last acknowledged keep-alive, but each ends leases whose holders are alive and
renewing. A late end costs time, and an early one costs a lock. The guarantees state it, and `SwaplineLeasesAgingSlowly` tells the operator.

**Fewer peer messages (`690dd5c`).** A batcher's spacing grows with the batches in flight, and waiting polls share their repeats.
In a collapse a replica had made 700-800 rounds a second. It now makes about 120.

**Fewer probe packets (`50cf5d1`).** The held answer to grpc-go's probe now goes ahead of the data, and the probe is acknowledged
without taking the socket out of its delayed mode. With fewer peer messages, a follower's packets out fell from 23,500 a second to 21,000.

**Compressed entries (`54ba775`).** The leader's bytes to peers fell from 36 to 13.5 MB/s.

| 20 values at a time, one core of a busy machine | Speed | Ratio |
|---|---|---|
| zstd, fastest (kept: the link was the limit) | 158 MB/s | 2.85 |
| S2 | 672 MB/s | 1.93 |

I had assumed 300 MB/s. It runs under raft's lock, and was 7% of the leader's CPU, so it is capped at 24 MB/s. On loopback, writes alone
took 6.5, 5.6 and 6.0 s with it and 5.6, 4.7 and 7.6 s without. So live entries for a follower on loopback are not packed
(`de8f64e`); a flood over a fast network still pays. As with any compression under TLS, sizes now say something about contents.

**Waiting before forwarding (`a14dfd0`).** A follower that was 15 ms behind forwarded its reads, and 14 MB scans too. The replies came
back over the link that was already behind. It now waits as long as the round took, and longer for a scan.

**Tried and dropped.** CUBIC in place of BBR on peer links gave 70,007 a second and 7.4 late-read seconds beside the third row, but
round trips to peers were as long, and the hosts' noise is as large. It was not repeated. Capping the file's TCP window at 1 MiB gave 0.65 late-read seconds against
0.78, and a catch-up of 19 s against 14 s. Not asking the donor for reads (`120b076`) gave 0.78 against 0.90, which is noise too; it stays since it is
a few lines.

## Overload and recovery

Every voter was held to 60 Mbit/s for 40 s of the full load, which needs about 220. Leases last 30 s.

| | Before | `f184535` |
|---|---|---|
| Reads that failed, late in the 40 s | All | 83% |
| In the first second after it | All | 4.3% |
| 15 s after it | 95% | 0.2% |
| Recovered | Not in the 28 s that the load went on | Within a second, but for a tail that was gone after 25 s |
| New terms | 5 | 1 |
| Leases lost | 84 or more (one copy of the load gave no report) | 0 |

The tail is probably clients' TCP timers, which had backed off. At twice the rates from 16 machines, `54ba775` answered 132,887 of
140,000 a second, where before the replicas had each refused 25,000 reads a second. From 80 machines it answered 45,058, and refused
nearly every write. Neither run lost a lease or had an election.

## A follower on a slow link

Nothing slows writes for it, and nothing should: a majority would then run at the pace of its worst member. It costs one replica's
redundancy, while its reads are forwarded or refused. But trying it found a bug, which kept any follower behind for ever on a link of under
twice the write rate ([bugs](../../bugs/by-component/consensus.md#a-full-network)). One busy machine, 9 MB/s of writes, compressed to 3.3, each link to the follower capped:

| Cap | Before | Compressed (`120b076`) | And the bug fixed (`f184535`) |
|---|---|---|---|
| 14 MB/s | Not in 100 s | | 8.7 s |
| 7 MB/s | Not in 120 s | Not in 120 s; on `926e2a8`, in 32 s in two runs of five | 23 s |
| 3 MB/s | | | Not in 100 s |

## What is still missed

- **From 80 machines the full load is at the network's limit.** It is answered, but not within 500 ms, and not through a swap. With
  a leader that lost a core to its host, 18% of reads and 66% of writes were refused. With a better one, the follower had not caught up after 43 s.
- In the last row of remedies, nearly all reads of over 500 ms were on the machine that was receiving a scan. Nothing paces a large reply.
- Late-read seconds are about 1, against a goal of 0.05. A forwarded read takes three round trips of 5 to 20 ms.
- The returning replica's watchers are 2 to 4 s late at p99.
- Read replicas hear no reports, so they still refuse with `Unavailable`, and a full link to one does not slow the lease clock.
- Raft's messages have no priority over clients' packets. A leader's heartbeats can still be starved into an election.

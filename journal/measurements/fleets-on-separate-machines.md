# The fleets on separate machines

**Status:** current, for the builds that it names.

## The questions

Written before any machine was borrowed. This storage engine has only run with all replicas on one kernel and one disk, where [the shared disk gives way first](toward-250000.md).

1. How many machines do five 8-core voters in three zones, 2 ms apart, hold through a swap? Does the queue of writes after a return go away when each has its own disk, and what does a network put in its place?
2. Do they ride out the loss of the leader's zone, when its packets vanish and its unsynced writes are lost? One machine can only freeze a process, whose kernel still acknowledges.
3. Do one-core read replicas carry a fleet, whole or with `--follow-prefix`?

The first two need the five voters and three machines for the load. The third starts with a few dozen small machines, and gets more only if that leaves a question.

## The machines

They were virtual, with 8 cores and 32 GB each, and a disk of their own that took about 400 MB/s and 1 to 3 ms a sync. User-space tunnels joined them, 2 ms apart when idle.
A tunnel runs on its machine's cores and took 0.5 to 0.9 of one. Under load, a serializable read, which is one round trip and no waiting, had a median of 7 ms.
Their hosts kept between 0 and 4 of a machine's cores waiting, which changed from minute to minute. So these latencies are far worse than a datacentre's.

In every run, `swapline torture record` ran beside the fleet at 300 requests a second, and its history was checked.

## First runs, at 94b0fb1

One run each, at 250,000 machines.

| Fleet and fault | Steady read; write p99 | Afterwards | What gave way |
|---|---|---|---|
| Kubernetes, swap | 76; 209 ms | Write p99 129 ms, catch-up 7.7 s | The returning replica's events were 6.4 s late. Reads were over 50 ms throughout |
| Proxied, swap, two thirds of the load | 156; 117 ms, with 3 cores of one voter kept waiting | Catch-up 6.4 s | The same, with events 1.7 s late |
| Direct, swap | 5 s | | The tunnels of the load's machines each dropped over a million packets. The voters' processors were under half busy |
| Kubernetes, the leader's zone cut off and its power cut | 66; 113 ms | Writes back in 378 ms, none unknown at a survivor. Both voters swapped, and served 8.3 s after their start | Read p99 was 84 ms on three voters |

Writes did not queue after the return, so that was the shared disk's doing. Late events were the server's: stalled watchers split into many groups, each of which replayed the backlog.

### Mistakes

- One run reported over a hundred thousand wrong answers, and lost leases. It had overrun, and my script for the next run had wiped the voters under it. The revisions in the wrong answers that were printed, 1 to 6,799, were those of the new store being loaded. Runs now wait for each other.
- A dark zone's catch-up read 124 ms. The monitor's connection to the dark machine was in TCP's backoff, and noticed the return 20 s late. It now gives up a silent connection.
- Two runs lost a third of their load, since granting 250,000 leases took longer than I had allowed.

## Small read replicas

The direct fleet needs more packets than three machines' tunnels carry, so the third question takes 45 one-core replicas, each with 2,000 connections from a small machine of its own.
These are single runs of 08d057c. A voter was frozen for 8 s, and on its return a third of the clients reconnected and listed again within 3 s. No answer was wrong, and no lease was lost.

| Replicas | Machines | All 45 ready, from empty | Memory of each | Steady read p50; p99 | Read p99 in the reconnect | Longest read | Reads refused |
|---|---|---|---|---|---|---|---|
| Partial | 100,000 | 1 to 3 s | 61 MB | 12; 43 ms | 80 ms | 171 ms | None |
| Partial | 250,000 | | 66 MB | 18; 82 ms | 229 ms | 544 ms | 0.5%, in the reconnect |
| Whole, 44 of them under load | 250,000 | 12 to 48 s | 285 MB | 96; 401 ms | 1.25 s | 1.95 s | 11%, in the reconnect |

At 250,000 a partial replica's server took 0.22 of its core, by a profile. The tunnel took 0.23, the kernel about as much, and the host kept 0.06 to 0.2 waiting.
So I had not expected the machines to be full, but they nearly were. A whole replica also received 8 to 14 MB/s and applied every write, and was full.
The run at 100,000 kept the longer log of the other, so its voter needed no file.

`torture record` called the first of these runs broken, since partial replicas refuse to hash the whole store. That was the checker's fault. It found nothing else.

More machines would not have answered anything more: the voters were under 3 cores busy, and each small machine's limit was its own core.

## Again, with the late events mended

The first runs left the first question open, since no size was held.
So eight fresh machines ran 6bd1d81e. Every history passed, and still no size was held.

- **Kubernetes, 250,000.** One voter sent its observer 54 MB/s of the 105 that it was owed, before any fault. The hosts of that voter and of a load machine kept 2.2 and 2.9 cores waiting.
- **Kubernetes, 100,000.** Only the returning replica's events were late. It owed one stream about 340 MB, and sent 116 MB/s. Whether the tunnel, the window or the borrowing sets that rate is not known.
- **Proxied, 250,000.** The steady stretch collapsed, with 100,000 packets a second at each load machine. At 94b0fb1, other machines had a read p99 of 78 ms there.
  I did not run both builds on the same machines, so the day's changes to watches are not cleared. The recorder's promises held meanwhile, which points to the tunnels.

Next time: more machines for the load, both builds in turn, and a plain TCP stream first, to know the tunnel's own limit.

## A third time: the tunnels or the server?

The questions, written before any machine was borrowed. Loopback has no limit of bytes or packets, so one machine cannot answer them.

1. What does one plain TCP stream carry between two of these machines? If that is near 116 MB/s, the returning replica's late events are the link's doing.
2. Did the proxied fleet collapse because of the tunnels or of a change after 94b0fb1? Both builds run in turn on the same machines.
3. What is the largest fleet that these machines do hold, and does the third release hold it?

That takes the five voters, and ten 4-core machines for the load, so that each tunnel carries under a third of the packets that overwhelmed three.

**One plain TCP stream carried 150 to 205 MB/s,** on five idle pairs. Then afa046f7 ran, unless a row says otherwise. Each row is one run, with a voter frozen for 8 s.
Two figures in a cell are from before that, and from the return on.

| Fleet | Machines | Read p99 | Write p99 | Event p99 | Catch-up | Held |
|---|---|---|---|---|---|---|
| Kubernetes | 50,000 | 35; 32 ms | 42; 38 ms | Under 1 s | 2.6 s | Yes |
| Kubernetes | 50,000 | 25; 25 ms | 31; 29 ms | 48 ms; 1.15 s | 2.9 s | No |
| The same, 9055fe2 | 50,000 | 43; 72 ms | 59; 64 ms | 64 ms; 5.4 s | 6.1 s | No |
| Kubernetes | 250,000 | 58; 84 ms | 76; 104 ms | 352 ms; 9.4 s | 10.8 s | No |
| Proxied | 60,000 | 24; 68 ms | 31; 47 ms | 1.1 s afterwards | 2.5 s | No |
| Proxied | 100,000 | 21; 78 ms | 27; 63 ms | 47 ms; 1.2 s | 3.5 s | No |
| Proxied | 250,000 | 49; 197 ms | 70; 508 ms | 86 ms; 5.2 s | 10.4 s | Only before the swap |
| Proxied | 250,000 | 197; 139 ms | 176; 143 ms | 221 ms; 2.9 s | 7.5 s | No. A host kept 3.3 cores waiting |
| The same, 94b0fb1 | 250,000 | 86; 111 ms | 102; 106 ms | 4.9 s afterwards | 10.2 s | No |
| Direct | 100,000 | 54; 279 ms | 72; 143 ms | Under 1 s | 2.3 s | No. A host kept 1.8 cores waiting |

No answer was wrong in these runs, no lease was lost, and each recorded history passed. The longest reads were 784 and 529 ms in the proxied fleet of 250,000, and 1.04 s in the direct one.
The recorder, whose own connections carried little, saw at most 134 ms in the two of those three runs where I looked.

1. **The late events are the link's.** A Kubernetes observer is owed 340 MB for each 100,000 machines after 8 s, and 42 MB more each second. At 150 to 205 MB/s, one second covers 45,000 to 60,000 machines, which is where the runs began to fail.
   250,000 would need 950 MB/s on one stream, or nearly 8 Gbit/s.
2. **The proxied fleet's collapse was no regression.** With ten machines for the load it did not recur, and the two builds' events were equally late. Their read latencies differ by less than two runs of one build do.
3. **These machines hold about 50,000** of the Kubernetes fleet, in one run of two. No size that I tried of the other fleets was held.

Four more runs gave no result. One of 94b0fb1 started late, and my script's time limit ended three at 250,000: both fleets on 9055fe2, and Kubernetes on afa046f7 while a host kept 5 of a voter's 8 cores waiting.

## A fourth time: the direct fleet with processors enough for its load

The questions, written before any machine was borrowed. On one machine, the load's eight cores are seconds late in [a dark zone and a rolling restart](failures-at-250000.md), and thin the crowd of a swap.

1. What do these links carry, in bytes and in small packets?
2. With 30 workers for the load, do five voters hold the direct fleet through a swap with its whole crowd, with clients like etcd's and with ours?
3. Do they, with two read replicas, hold it through a dark zone and a rolling restart?

That takes seven machines of 8 cores in three zones, each with a disk of 250 MB/s, and ten of 4 cores for the load.

**The links gave way first again.** One TCP stream carried 76 MB/s, and four 149. Of 218,000 small packets a second, 121,000 arrived. The disks took 258 MB/s. An idle round trip was 2 ms, within a zone too.
At 150,000 machines a voter takes 16,000 requests a second and a broadcast to 18,000 connections, so by those figures its link has room for steady traffic, and little for a crowd.
Each row is one run of about 30a8db99, with encrypted values and mutual TLS. No answer was wrong, and none was held.

| Machines | Clients | Fault | Steady read p99 | What happened |
|---|---|---|---|---|
| 150,000 | Like etcd's, on five voters | Swap | 129 ms | The whole crowd connected in 4 s. Read p99 was 459 ms from the return on. No request failed. One voter's host had kept 1.2 cores waiting on average |
| 150,000 | Ours, on five voters | Swap | 6 s | **It collapsed before the fault.** See below |
| 150,000 | Ours, with two read replicas | Swap | 49 ms | None of 3.2 million calls failed. Read p99 was 131 ms from the return on, and the longest read 539 ms. Every other gate passed |
| 150,000 | Like etcd's, with those two | Dark zone | 56 ms | Writes were back in 721 ms. Once clients noticed, bystanders waited 5 s while no replica used 3 of its 8 cores, and 1,560 writes at survivors ended unknown. It recovered 30 s later |
| 250,000 | The same | Dark zone | 205 ms | The same, but it did not recover. Keep-alives took up to 70 s, and **6 leases of 30 s ended** |

After the last of those and the collapse, each surviving replica's tunnel had dropped 300,000 to 600,000 packets, and a load machine had had two million timeouts of TCP. So the links are the likely cause.
I did not show that the lost leases' keep-alives had never reached a replica. In that run a mistake in my script also kept the dark voters from restarting. No rolling restart was run.

**The collapse with our client.** The voters had 18,000 connections each, of the 18,976 that their limit on files allows. Clients also dial a second replica when the first is slow, so all five were soon refusing connections.
One machine's 9,000 clients then dialled 560,000 times in 130 s, and lost 9,605 leases. Two read replicas were fetching their files as the fleet connected, by another mistake, which may have begun it.

So more machines of this kind cannot answer the questions. That takes a network that carries several hundred thousand packets a second for each voter.

## A fifth time: power cuts with the new formats, and a size that is held

The questions, written before any machine was borrowed. One machine can only simulate a power cut, and its replicas share a disk and have no link of their own.

1. Do real power cuts and partitions under a fleet's load keep every promise, with differences, packed records and the counters against rollbacks? None of those has met a real power cut.
2. What do the link and the disk allow each fleet, and what size do five voters really hold through a swap, with clients like etcd's and with ours?
3. Is our client's storm of dials gone?

That takes five voters of 8 cores in three zones, each with a disk of 250 MB/s, eight machines of 4 cores for the load, and one for the recorders.
The servers ran 3e941192, with mutual TLS and users. Their hosts kept up to 5 of a voter's 8 cores waiting, and in most runs 2 or 3 of at least one voter's.

### Power cuts and partitions: nothing was lost

A power cut here kills the replica, closes no connection, and drops what its data volume had not synced. The lasting counter was on the root disk, which kept everything. Each start after a cut had a new boot ID and an empty runtime directory.
Both fleets had real values. Beside the benchmark's own checks, `torture record` ran at 300 requests a second.
A third client wrote values that differ by a few bytes, with a new key in each transaction, and afterwards looked for every acknowledged one in each replica's own file.

| | Kubernetes, 100,000 machines, 325 s | `direct-cached`, 100,000 machines, 185 s |
|---|---|---|
| Answers that the benchmark checked | 34 million, none wrong | 15 million, none wrong |
| The recorded history | Passed, with 10 swaps | Passed, with 7 swaps |
| Acknowledged writes found in all five | 121,130 of 121,130 | 67,906 of 67,906 |
| Leases lost | The fleet has none | None of 100,000 |
| Hashes of the whole state, at rest | Equal | Equal |
| Disks quarantined | None, in 19 starts after a cut | None, in 11 |

How long the third client got no acknowledgement, from any replica:

| Fault | Kubernetes | `direct-cached` |
|---|---|---|
| Power of the leader | 298 ms | 392 ms |
| Power of two followers | Under 200 ms | Under 200 ms |
| Power of a voter in its swap: in the transfer, and just after the commit or the publication | Under 200 ms | Under 200 ms |
| The leader cut off from its peers | 348 ms | 606 ms |
| The leader mute; deaf | 298; 582 ms | 432 ms; not run |
| The leader's zone cut off from all, and then its power | 305 ms | 483 ms |
| Power of all five. In the Kubernetes fleet twice, each time with one in a transfer | 6.5 and 7.8 s after their start | 5.2 s, of which they were down for over 3 |

After a cut of all five, a leader was elected within about a second. The rest of the wait was while each read its cold file, which took 8 or 9 s for 2 GB.
Neither run is a held one. Observers' events were up to 28 s late, and 24,620 of our client's 3.4 million calls failed, nearly all since no replica answered within their 5 s.
The second run's load had the patient client that is described below. No disk was rolled back, and no counter lost a write, so those rules were only shown not to misfire.

### The link, and what it allows

One TCP stream carried 152 to 197 MB/s, and four 215. Of small packets, 174,000 a second arrived between one pair of machines, and 81,000 between another. The disks took 258 MB/s, and 0.4 to 1.7 ms a sync.

The costs are the leader's, in steady traffic. Each bound divides the lower figure for the link, or the disk's, by a cost. Costs that were taken at 25,000 machines are on the high side, since less is batched.

| Fleet, and where measured | For each machine, a second: bytes sent; packets the busier way; bytes to disk | Machines allowed by bytes; packets; disk |
|---|---|---|
| Direct, like etcd's, 100,000 | 210; 0.35; 120 | 720,000; 230,000; 2 million |
| `direct-cached`, 150,000 | 150; 0.22; 120 | 1 million; 370,000; 2 million |
| Proxied, 25,000 | 1,000; 0.68; 520 | 150,000; 120,000; 480,000 |
| Kubernetes, 25,000 | 1,240; 0.36; 760 | 120,000; 225,000; 330,000 |

Bursts bind sooner than those means. [A returning replica's observer](#a-third-time-the-tunnels-or-the-server) limits the Kubernetes fleet to 45,000 to 60,000.
The direct fleet's broadcast is a packet for each connection every 2 s, and reads queue behind it. For 99% of them to take under 50 ms, it must leave within 70 ms.
That allows 5,700 to 12,000 connections a voter, and so **79,000 to 170,000 machines,** at the fleet's 0.36 connections a machine.

### The swap

A follower was frozen for 10 s. Each row is one run, with encrypted values. A fleet with `--size` has less data and fewer connections too.

| Fleet | Machines | Connections | Read p99, steady; from the return on | Catch-up | Held |
|---|---|---|---|---|---|
| Direct, like etcd's, `--size 0.1` | 25,000 | 9,000 | 49; 50 ms | 0.9 s | **Yes,** with 0.99% of the reads late |
| Direct, like etcd's | 100,000 | 90,000 | 172; 950 ms | 13.7 s | No. Writes and events were late too |
| `direct-cached`, `--size 0.1` | 25,000 | 9,000 | 37; 29 ms | 1.0 s | **Yes** |
| `direct-cached`, `--size 0.2` | 50,000 | 18,000 | 129; 86 ms | 1.6 s | No, by that gate alone |
| `direct-cached` | 150,000 | 54,000 | 205; 270 ms | 10.3 s | No. Write p99 was 336 ms and the longest read 2.1 s. None of 1.1 million calls failed |
| Proxied, `--size 0.1` | 25,000 | 100 | 66; 82 ms | 1.5 s | No, by that gate alone |
| Kubernetes | 25,000 | 45 | 52; 56 ms | 8.8 s | No, by that gate alone |

No answer was wrong, and no lease was lost. Four more runs of the last two fleets never began, since my timetable left them too little time to connect.

**So the target of 150,000 machines with our client, or 80% of the bound, is missed:** 25,000 is under a third of the lowest bound.
The median read took 9 to 14 ms even at 25,000 machines, with no voter 3 cores busy, where two idle round trips take 4. Broadcasts left at 15,000 to 23,000 packets a second, far under the link's figure.
The waiting cores are the likely cause of both. I did not separate them from the tunnels and the server.

### The storm of dials is not gone

The run that collapsed the last time was repeated: the direct fleet with lean copies of our client and no cached reads, at 150,000 machines and 90,000 connections.
That is 95% of the voters' open files, so four of them have no room for the fifth's clients.

The earlier fix bounds the dials for hedges at replicas that refuse. It does nothing when every replica is slow: each silence of 400 ms starts a round of dials, and the new connection is as slow as the old.
On a virtual clock, with all replies 1 s late, 60 reads made about 125 dials.

68a163ef tried a cure. A client whose suspect replica spoke again before any other had answered took that for congestion. For 30 s it then hedged nothing, and waited 4 s longer before a probe or a further dial. The same 60 reads made at most 5 dials.

| Client | Fault | What happened | Dials for each client | Leases that ended |
|---|---|---|---|---|
| 3e941192 | Swap | Collapsed in the first 3 s, before the fault, and did not recover | 30 in 74 s, at one load machine | 31,166 of 150,000, in up to 123 s |
| Patient | Swap | Steady read p99 of 426 ms. Collapsed at the fault, and recovered 55 s after its end, once two of the eight load machines had given up | 16 in 84 s, at one | 385 at five load machines. I stopped the other three |
| Patient | None | Collapsed after 7 s, when a host began to keep 4 or 5 of a voter's cores waiting, and did not recover | 13 in 73 s | 3,287 |

No answer was wrong. In the first two collapses the load's machines were nearly full. In all three, TCP sent thousands of packets a second again. Keep-alives took up to a minute or more, but I did not show that those of the lost leases never reached a replica.

The cure halved the dials and did not end the collapse. It also let a dark replica keep a client for 5 s, where the manual promises one. So f830dab2 took it out, and the storm is a [known issue](../../docs/known-issues.md).

What is left to learn:

- **Whose dials remain.** I suspect those of clients whose replica really is silent, and which find the others full. They try again every 3 s.
- **How much is the client's doing.** Clients like etcd's did not collapse at 100,000 machines here, or at 150,000 the last time, but were not run at 150,000 on these machines. With 54,000 connections and cached reads, ours rode out a swap and every fault above.
- **Whether real machines would collapse so.** Here 11,250 clients share four cores and one tunnel, so each one's handshakes slow the others' keep-alives.

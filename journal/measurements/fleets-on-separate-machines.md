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

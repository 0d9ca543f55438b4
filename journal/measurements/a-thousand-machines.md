# The run on a thousand machines

**Status:** current, for the builds that it names.

The largest earlier run had 115 machines ([many-machines](many-machines.md), which also describes them). This one grew in
three steps: 85 for a rehearsal, 240 for the table of goals, and 984. The limit of 1,000 counted 16 machines that earlier
runs had destroyed. Five voters had 8 cores, and every other machine one. Each figure is one run. The last server was `e860e9f`.

## The rehearsal: the case that had broken the 500 ms limit

24 read replicas, a 1.4 GB file, 40,000 connections, and a tenth of the reads and writes, for 135 s. Three read replicas
and two voters lost power, one read replica its disk too, and there were two partitions. Beside them ran 25 dense clusters.
All 26 histories passed both times, with 269 and 280 installs, and no answer was wrong or lease lost.

| Longest attempt at a read | Before (`bd058ba`) | `98b722c` | `4c5c6ec` |
|---|---|---|---|
| At a replica that had just restarted | 0.9 to 2.4 s | 0.57 and 0.79 s; under 0.5 s at the third | Under 0.5 s |
| As a partitioned replica ended its streams, or came back | | 0.81 s | 516 ms |
| After a leader's power cut | | **1.47 s**, in 12 of 24 copies of the load | Under 0.5 s |
| Sent as a replica's machine lost power | | 0.9 to 5.0 s | 0.7 to 5.0 s |

The last row waits on a dead machine, and fails the benchmark's gate however the server behaves. I put a wait in that row
if it began within two seconds of the cut, before the restart, in a copy that used that replica.

The first run's worst came from an election that took 2.1 s. Every read replica gave up on renewing leases, and 40,000
clients began to reconnect to replicas that were no better off. Three changes followed:

- A read replica that has just found most voters without a leader keeps its keep-alive streams (`4c5c6ec`). **The second run
  does not test this:** its second cut hit a follower, so it had one quick election.
- A cut-off replica moves its watch streams an eighth at a time (`d0f5f11`).
- During an election, replicas had moved below others that had yet to hear of it, to a depth of six. A search no longer goes
  below a replica that is behind, and news of a leader goes down at once (`c874246`).

The case was not run again after `e860e9f`, which changed when a feed gives way to reads.

## The read curve

100 read replicas were attached, with 1,000 writes a second. There were always 100 copies of the load, so the writes were
spread alike; the chosen ones also read. "Apart" is with each copy on a machine of its own, and "beside" on its replica's core.
A second figure under 5 is another five replicas.

| Server | The load, in flight | 5 | 25 | 50 | 100 | Of linear | Failed reads at 100 |
|---|---|---|---|---|---|---|---|
| `f6f1fbd` | Apart, 256 | 53,600, 63,200 | | | 612,500 | 52% | |
| | Apart, 1,024 | 35,900, 58,600 | 196,900 | 411,900 | 368,700 | 39% | 24,925 |
| The same, without [the shortcut](../decisions/topologies/busy-and-frozen-upstreams.md) | Apart, 256 | | | | 552,700 | | |
| | Apart, 1,024 | 39,000 | | | 313,400 | 40% | 13,319 |
| Waiting for a late feed (`9433eea`) | Apart, 256 | 57,600, 54,500 | 279,900 | 450,800 | 727,200; 740,000 | 65% | |
| | Apart, 1,024 | | | | 688,900 | | 13,335 |
| | Beside, 1,024 | 100,000, 109,700 | | | 926,400 | 44% | 24,008 |
| The same, yielding after each 64 reads | Apart, 256 | | | | 651,900; 621,600 | | 0; 1,208 |
| | Apart, 1,024 | | | | 482,800 | | 28,266 |
| Yielding, without the shortcut | Apart, 256 | | | | 612,700 | | |
| | Apart, 1,024 | | | | 613,700 | | 10,671 |
| A live feed never rests (`e860e9f`) | Apart, 256 | 57,800, 57,000 | | 407,400 | 668,400 | 58% | |
| | Apart, 1,024 | | | | 902,600 | | |
| | Beside, 1,024 | 88,300 | | | 1,657,700 | 94% | |

Two more runs with yielding started late on many machines, and are left out. Every run with 1,024 in flight on 100 failed the
500 ms gate on 5 to 18 replicas, with longest attempts of 0.97 to 3.4 s. With 256, only the last did: two replicas, 724 ms.

I had expected the shortcut to settle this, since it did on one machine. Here the total at 100 fell below that at 50.

1. **Reads were passed up to the replica that was the trouble.** The inner replicas' profiles had 13% in answering reads
   from below, and 12% in passing up their own. A read replica that follows closely now waits for its entries instead.
2. **Yielding between shares of a round**, to let the feed through, gained nothing and was dropped without being committed.
3. **The feed itself was resting.** To help a restarted replica, its reader had been made to give way whenever reads queued.
   On a saturated inner replica it rested for the sake of reads that were waiting for it, and half of the hundred answered
   under 6,000 a second. Now only the backlog found on attaching gives way. No read failed after that.

What is left is the inner machines' CPU. With 256 in flight they were 95% busy: 27% the server, 24% taken by their host,
and the rest the tunnel and the kernel. The leaves were 56% busy. With the load beside, replies do not cross the tunnel. That
94% rests on a slow five: against the mean of the other two samples it is 79%.

## The other goals

| Measure | Server, machines | Result |
|---|---|---|
| The leader's cores, 200 read replicas against none | `9433eea`, 240 | 1.10 against 0.83; write p99 29.7 against 19.5 ms |
| | `e860e9f`, 240 | 0.81 against 0.75; write p99 21.5 against 18.4 ms |
| 100 joining against one, 200 MB of values | `f6f1fbd`, 240 | 16.2 s against 2.7, 2.9 and 4.0 s |
| | `e860e9f`, 240 | 12.0 s against 2.2 s |
| 200 joining, a 1.3 GB file | `9433eea`, 240 | 102 s; the first took 10.4 s |
| Broadcast p50 / p99, 24 read replicas and 24 machines of clients | `98b722c`, 85 | 80 / 319 ms, and one read attempt of 588 ms |
| The same, 200 and 100 | `e860e9f`, 984 | 51 / 160 ms; every gate passed |
| 125 idle voters, fresh | `98b722c`, 85 | 0.32 to 0.82% of a core, median 0.46%; 7 MB |
| The same, after the faults | | 0.22 to 0.94%, median 0.50%; at most 17 MB |

The two pairs on the leader had different machines as leader. In the first, every follower's CPU rose too, by 13 to 47%. I did
not find out whether that pair shows the tree or machines that share a host. The broadcast passes three hops before it fans out,
and in the same run a write's own p99 was 92 ms and the generator's longest lap 113 ms. It was not profiled there;
[watch-design](../decisions/watches/watch-design.md) has a profile from one machine. An attempt to time 3,010 idle voters began after their faults had, and is void.

### Repair

200 read replicas had 40,000 connections, and each copy of the load used one replica only. Times are each surviving
replica's longest read, with its retries.

| Run | Fault | Replicas over 300 ms, and their median | Longest | Longest attempt |
|---|---|---|---|---|
| A tenth of the rates (`e860e9f`, 310 machines) | 7 inner ones killed | 66, 0.41 s | 0.82 s | 304 ms |
| | 3 frozen | 33, 1.05 s | 1.39 s | 321 ms |
| A quarter (`9433eea`, 240 machines) | 6 frozen | 73, 0.70 s | 3.4 s | 450 ms |

No lease was lost in the first; I did not merge the second's gates. It is spoilt: my script killed six other inner replicas just
before the load began, and 28 replicas had reads of over a second before the freeze. There, 46 replicas had moved within 0.75 s. In
the first, most took a second. Past 256 machines the tunnels delay the first packet to a peer that has not been spoken to lately,
which is what a search does. That is my guess at the difference, and was not measured.

### The full rates were not held

At 60,000 reads and 6,000 writes a second on 200 one-core read replicas (`e860e9f`, 984 machines), reads failed from the first
seconds, before any fault. The inner machines were 100% busy, with 34% for the server. Their branches fell behind, and the
replicas changed upstream about 900 times in 36 s. Each copy retried at its one replica, which made 15.7 million attempts
of 1.3 million reads. 86% of linearizable reads failed, and attempts took up to 1.5 s before the faults. No answer was wrong, no lease
was lost, and every event arrived, up to 33 s late. The tree has no brake here: a read replica hears nothing of the voters'
congestion reports, and leaves a busy upstream for another that is as busy. [small-read-replicas](../decisions/topologies/small-read-replicas.md) has the later work.

## 984 machines under faults

| Machines | Their work |
|---|---|
| 5 and 200 | The voters and read replicas of one cluster |
| 490 | 3,010 voters in 602 clusters, under `swapline host` |
| 184 and 5 | Recorders, which checked their histories where they were |
| 100 | The 40,000 connections |

For three minutes the dense hosts lost power 70 at a time, four times, and 24 lost their disks. 70 and later 140 were
cut off. For about the first 85 s each host also paused, killed or stopped one of its replicas every few seconds: 4,203, 2,112 and 2,115 times.
The large cluster's leader and three read replicas lost power, and one of those its disk. Two read replicas were cut from the
voters, and later one voter from all the rest.

| | The large cluster | Dense hosts |
|---|---|---|
| Histories, all passed | 5 | 602 |
| Acknowledged writes; of unknown outcome | 22,848; 180 | 1,118,031; 75,171 |
| Reads; refused or unanswered | 56,184; 551 | 2,022,127; 482,677 |
| Watch events | 465,828 | 4,088,610 |
| Installs seen by the recorders | 1 | 6,078 |
| Slowest answer or refusal from a replica that answered pings | 310 ms | 455 ms |
| Reads over 500 ms at a replica that did not | 2 | 33,150 |

A recorder cannot tell my pauses from a replica that froze by itself, so the last row has no verdict. No replica exited unbidden.

**The 40,000 connections missed this run.** The command took over a minute to reach the machines, so the load was 55 s late
for its agreed start and gave up. I saw that only afterwards, with no time to repeat it. So 200 read replicas met power cuts
and partitions under the recorders' load only, and met 40,000 connections under kills and freezes only.

# Read replicas and dense hosts on separate machines

**Status:** current, for the builds that it names.

## The problem

The tree and `swapline host` had run on one machine only ([read-replica-tree](../decisions/topologies/read-replica-tree.md)). The plan was 50
machines under faults, then the read curve, then 1,000 machines.

**The run on 1,000 did not take place** then; [a later entry](a-thousand-machines.md) has it. Three attempts to get any machines failed, at 8, 2 and 2. The fourth worked.
Requests for 166 and for 112 more were refused, and one for 80 gave 68. So the largest run had 115.

The machines were virtual, and joined by user-space tunnels that run on their own cores. Four voters had 8 cores. The
fifth had 8 in the series marked with an 8-core leader and those after it, and otherwise one. Every other machine had one core, of which its host gave about
three quarters. At saturation the tunnel and the kernel took over half of that. Processors differed by up to a factor
of two. Each figure is from one run.

## What the runs changed

| Found | How | Change |
|---|---|---|
| A read replica held 340 MB after 17 s of writes, and a voter 82 MB | Sampling memory beside a profile | `8ab7f77`; see [the bugs](../bugs/by-component/read-replicas.md) |
| A crowd of empty replicas would use the leader as a donor in every round | Reading, then a test | `244db8c`: waiting behind a busy donor is not doing without |
| 100 that waited for a file cost the leader 0.18 cores, and that grows with the crowd | 105 network namespaces on one busy machine, each with a 30 Mbit/s link | `bb16620`: turns |
| Those below five frozen replicas took up to 1.8 s to attach again | The logs of the first repair run | `bd058ba`: a hasty first search |
| Every replica of a host sized its heap and queues for the whole host | Reading | `ff76b58` |

### Turns

An empty replica asked every voter up to five times a second. I considered a pause that grows with the time waited. It
costs most at the end, when few are left and donors are free. A queue held open at the donor ties a replica to one
donor while others fall free. Neither was built. A turn is one number in the refusal: the wait grows with the crowd, and
is gone when the crowd is.

| 100 join over 30 Mbit/s links | Last ready | One alone | The leader's cores, before and during the first round |
|---|---|---|---|
| No turns | 29.2 s | 5.7 s | 0.33, 0.51 |
| Turns | 28.0 s | 5.3 s | 0.32, 0.45 |

That is a small gain, from one pair on a busy machine. Turns are for the crowd of a thousand, which only a unit test has
seen. In both runs the voters' own clients suffered, with a read p99 of 230 to 250 ms. A file shared each follower's slow
link and its long queue. Nothing paces a donor's link.

### The hasty search

A search asks one replica at a time, so each frozen one cost a 500 ms handshake on top of the 700 ms of silence. Asking
several at once would have several accept. Now the first search after a loss waits four times the last handshake, and
at least 80 ms.

| 24 read replicas, 40,000 connections, a quarter of the rates | Seconds from giving up on the upstream to the next |
|---|---|
| Eight inner ones killed within a second (`963acbc`) | 0.005 to 0.24. The longest read on a survivor that lost nothing else took 0.39 s |
| Five frozen (`963acbc`) | 0.03 (three), 0.51, 0.53, 0.54, 0.72, 1.07 |
| Six frozen (`bd058ba`) | 0.03, 0.03, 0.06, 0.08, 0.08, 0.24, 0.53, 0.64, 0.88 |

I had expected all under 0.3 s. Three of nine still took longer. Probably the hasty search also gave up on machines that
were only busy, and the patient one after it met a frozen one; the logs do not say. With refusals retried at the same
replica, the longest reads below a frozen one took 0.8 to 2.2 s. No lease was lost in either run.

## The read curve

Each copy of the load kept 256 linearizable reads in flight to one read replica, on four connections, for 10 s. There
were 1,000 writes a second and 200 MB of data. All the read replicas were attached throughout, and the first n had load.
There were too few machines for 100 replicas and 100 copies, so in some runs each copy shared its replica's core.

| Run | The load ran | 5 | 12 | 24 or 25 | 50 | 100 | Of linear |
|---|---|---|---|---|---|---|---|
| 24 attached (`963acbc`) | Apart | 53,100 | 125,200 | 233,900 | | | 92% |
| The same, no writes | Apart | 74,400 | | 302,000 | | | 85% |
| The same, 6,000 writes/s | Apart | 22,100 | | 129,600 | | | |
| 100 attached, a one-core leader (`b02cef6`) | Beside | 57,500 | | 270,900 | 467,000 | 493,000 | 43% |
| The same, 3,000 writes/s | Beside | 25,300 | | | | 479,600 | |
| The same, 1,000 writes/s | On other read replicas | 41,200 | | | 341,600 | | 83% |
| 100 attached, an 8-core leader (`bd058ba`) | Beside | 83,700 | | 311,100 | 623,300 | 795,200 | 47% |
| The same, 3,000 writes/s | Beside | | | | | 570,800 | |
| The same, 1,000 writes/s | On other read replicas | 49,000 | | | 383,600 | | 78% |
| The same again, at 100 only | Beside | | | | | 839,200 | |
| The same, no writes | Beside | | | | | 1,133,900 | |
| 1,024 in flight, 1,000 writes/s | Beside | 108,000 | | 478,300 | 992,200 | 1,471,900 | 68% |
| The same, no writes | Beside | | | | | 1,857,000 | |

In the rows with 5 under more writes, those five also took all the writes.

The one-core voter happened to win the first election, and was saturated from the start. That spoilt a whole series, and
is why the manual says to make voters alike.

With a proper leader the voters were idle, at a quarter of their machines. The limit was the 16 inner replicas, whose
machines were full (77-80% busy, which is all that their host gave), while the 84 below them were at 46%. A round passes
through its inner replica, so the median read went from 11.5 to 28 ms, and 256 in flight then make fewer reads. Profiles
of 28 read replicas at 100 show nothing of the tree's own: 35% looking keys up, 19% in system calls, 18% in the poller,
13% flushing and sweeping, and 8% applying. Each had only a fifth to a third of its core.

So the last series kept four times as many reads in flight, which hides the longer round. That is a change to the load
and not to the server, and it doubles the median latency. The leaves rose to 60% busy and the inner ones stayed full.
The same five replicas that answered 108,000 alone answered 75,000 among the hundred. I made no change to the server for
this miss. The next thing to try is to serve the rounds of those below ahead of a replica's own clients.

## The leader, with 200 read replicas and with none

10,000 reads and 1,000 writes a second went to the voters. There were two read replicas on each of 100 machines.

| Where | Read replicas | The leader's cores | Write p50 / p99 |
|---|---|---|---|
| Separate machines (`bd058ba`) | None, 200, none | 0.86, 0.80, 0.80 | 13.8 / 27.6, 13.8 / 25.1, 14.1 / 25.1 ms |
| The same with the one-core leader | None, 100, 200, none | Saturated | p99 88, 117, 119, 119 ms |
| 24 read replicas, 1.5 GB, half the Tidewater rates (`963acbc`) | None, 24 | 1.32, 1.46 | 19.5 / 38.9, 21.0 / 41.0 ms |
| One quiet 32-core machine, voters pinned apart (`547bbf6`), three runs | None; 200 | 0.58-0.69; 0.76-0.83 | p99 11.5-13.6; 17.9-21.5 ms |
| The same (`80e89cc`) | None; 200 | 0.76-0.83; 0.92-0.96 | p99 11.3-15.9; 17.4-27.6 ms |

The earlier entry could not tell the tree's cost from the machine's. It is the machine's: pinning does not remove it,
and separate machines do. On the one machine the load generator's own lag rose too, from 1 ms to 3 or 4.

## One write to 40,000 watchers

| Where | p50 / p99 |
|---|---|
| 24 one-core read replicas, and 24 one-core machines of clients | 80 / 287 ms |
| One quiet machine, five voters on 20 cores (`547bbf6`) | 40-43 / 80, 90, 111 ms |
| The same cores with 20 read replicas | 43-57 / 100, 104, 127 ms |
| Those two on `80e89cc` | p99 117-135 and 129-156 ms |

Each one-core machine sends 1,667 messages through its tunnel, and its client machine takes them through another: one
pass of the generator's loop took up to 270 ms. On the one machine read replicas add a hop and no cores. Neither tests
the case that the goal is about, which is more machines with a real network.

## Joining

| File | One | Many |
|---|---|---|
| 290 MB, under no load | 2.6 s | 100 in 13.2 s, and in 11.4 s with the 8-core leader |
| 1.4 GB | 12.4 s | 24 in 37.1 s, and in 35.0 s |

## Faults

Every history passed.

| | 50 network namespaces on one machine | 53 machines (`963acbc`) | 115 machines (`bd058ba`) |
|---|---|---|---|
| Dense clusters, and their installs | 19, 168 | 28, 156 | 48, 564 |
| Their acknowledged writes, and reads | 12,873, 21,910 | 30,553, 53,783 | 82,252, 148,569 |
| Pauses, kills and stops | 223 | 258 | 914 |
| Partitions; dense hosts that crashed or lost power; that lost their disk | 3; 20; 2 | 2; 28; 4 | 2; 36; 4 |
| Slowest answer or refusal, from a replica that answered pings | 298 ms | 287 ms | 317 ms |
| The large cluster's read replicas, and connections | 20, 2,000 | 20, 4,000 | 24, 40,000 |
| Its answers checked by the benchmark, none wrong and no lease lost | 137,965 | 626,647 | 1,543,445 |
| Its longest wait for an answer or a refusal | 278 ms | **1.44 s** | **2.47 s** |

On 53 machines my script failed to restart the dense hosts after their power cuts, so all were down for the last 85 s
and more, and then recovered. A lost machine was always a power cut and an emptied disk, never a new machine.

**The benchmark's 500 ms gate failed in both runs on real machines.** On 53, the two copies with long waits had both
their replicas cut off, and retried until their own loops stalled for 0.5 and 0.9 s. On 115 the generator kept up. The
long waits were all in copies that used one of three read replicas that had just restarted: 0.9 to 1.1 s at two, and 2.4 s
at one that was also fetching its file. Each had 1,667 clients reconnecting to one core. The same showed after the kills
above (0.6 to 2.7 s), and in nine of the curve's runs (503 to 868 ms). The recorder saw it too, as 14 and 21 reads over
500 ms at a replica that missed its pings. I did not separate the server's queue from the tunnel's, which has the higher
priority. It is not fixed.

After the last run, 140 idle voters used 0.3 to 0.8% of a core each, 0.5% at the median, and 12 to 16 MB.

## The swap, with clients on many machines

Five 8-core voters (`e57814f`) had 40,000 connections from one-core machines, and a 1.4 to 1.7 GB file. One follower was
frozen for 10 s, and the logs held 3 s of writes. Latencies are p50 / p99 in ms. During the fault each copy of the load
also polls two voters' status, up to 20 times a second.

| Server, client, share of the rates | Client machines | Steady reads; writes | Reads from the return on | Longest read | Late-read seconds | Catch-up | Gates |
|---|---|---|---|---|---|---|---|
| Swapline, clientv3, 1/4 | 100 | 6.8 / 27; 12.8 / 35 | 7.3 / 35 | 143 ms | 0.032 | 9.3 s | Passed |
| Again | 100 | 6.5 / 26; 12.3 / 32 | 6.5 / 28 | 155 ms | 0.031 | 9.0 s | Passed |
| Again | 100 | 6.7 / 24; 12.5 / 30 | 7.2 / 37 | 163 ms | 0.062 | 9.1 s | Passed |
| etcd, clientv3, 1/4 | 25 | 27 / 233; 23 / 180 | 39 / 5,110 | 5.56 s | 7.07 | 11.4 s | 500 ms and scans failed |
| Swapline, clientv3, 1/2 | 100 | 9.0 / 180; 16.4 / 184 | 10.5 / 152 | 560 ms | 1.33 | 14.4 s | 500 ms failed |
| Swapline, lean, all | 48 | 13.6 / 410; 24 / 606 | 20 / 319 | 640 ms | 3.52 | 13.2 s | 500 ms failed; 3,970 writes refused |
| Swapline, lean, all | 100 | Collapsed | | | | | Failed |
| Swapline, clientv3, all | 100 | Collapsed | | Over 5 s | | Never | Failed |

etcd's fleet could not connect from 100 machines: it answered "too many requests" for 30 s. From 25, the generator's
lag was 23 to 52 ms at p99, against under 1 ms in Swapline's quarter runs, so the steady figures are not like for like.

In the collapses each voter's tunnel, which is one thread and carries raft too, was at 99 to 100%, and the server at
about 3 of its 8 cores. With clientv3 it began two seconds into the traffic, before the fault. Rounds timed out, clients
retried every refusal, and nothing recovered while the load stayed on. I read the tunnel's load only once the retries had
begun, so it is shown to be what held the collapse in place, and not shown to be its first cause. No answer was wrong,
but leases expired in both. Most of the lean run's closing checks came after I had stopped its servers, so its leases and
last watch events have no verdict. Higher rates were not tried.

# The cold start of read replicas, again

**Status:** current, for the builds that it names.

[On 500 machines](the-tree-on-many-machines.md) a cold start stalled twice. This is the same start after [the fixes](../decisions/topologies/a-crowd-of-read-replicas.md). Each figure is one run, and no answer was wrong in any.

**On 244 machines it finishes in 335 s, with no failed write.** On 500 no write failed either, but the tree did not settle. That run led to the last fix, and was not repeated with it.

## The method

It is the earlier one, with a new throwaway checker: a million random values of 1 KB, 1,000 writes a second at the voters, logs of 10 to 20 s, three zones, and mutual TLS between peers.
Each small machine had one core, two whole replicas, and some partial ones with the machine's own prefix and one shared key. All started at once, empty.
From that moment each replica had a client, which watched the shared key for gaps and made five linearizable reads a second. No read could be older than an earlier one on its machine, or than that machine's own write at a voter. A read that took over 500 ms counts as refused.
A replica is *ready* once it has swapped and passes `/readyz`. Files were not compared at the end.

User-space tunnels joined the machines, on their own cores. A tunnel took about as much processor time as the replicas that it served, so packets cost far more here than on a real network. Processors differ by up to a factor of two.

## One machine, with shaped links

Three voters had a core and a network namespace each, and twelve more cores stood for the small machines. The file had 11 MB, and a run took 25 s. Old is c44954ff, and new is d3b03d9a with the three commits after it.

| A voter's link | The crowd | Old | New |
|---|---|---|---|
| 100 Mbit/s | 60 whole replicas with clients, 1,000 writes a second | **None ready.** Both followers' links were full, and every watcher was over 2 s behind | All ready in 7 s. A follower then sent 5 MB/s |
| 6,700 packets a second | 36 whole ones, and 180 partial ones with clients, 200 writes a second | **No whole one ready,** and 131 partial ones | All ready in 21 s, and no read refused after that |

No write failed in these. In the second row the slowest write took 0.7 s before and 1.1 s after.

## The questions for 100 machines

Written before any machine was borrowed. One machine shows both stalls behind shaped links, and the fixes end both. But it has room only for files of 11 MB, which arrive before a crowd of partial replicas has had time to do harm.

1. With files of 1 GB, clients at every replica, and more partial replicas than the voters can feed, does the start finish with no failed write? Voters of two cores beside 100 machines stand for those of eight beside 500. The old build must stall there, or the cluster is too small.
2. Can a one-core leaf feed as many partial replicas as its room allows, while the first replicas also pass their files on?
3. Do appointments for places (57ab983d) gain anything, now that a partial replica can be without one?

## 100 machines

There were 200 whole replicas and 800 partial ones.

| A voter's cores | Build | Whole ones ready | Partial ones | Writes that failed |
|---|---|---|---|---|
| 2 | c44954ff | **1 in 180 s** | 59 | 63% |
| 2 | Watched keys, and room by places | **None in 60 s** | 2 | 82% |
| 2 | Also 16 guests a core | 12 in 180 s | 308 | 0.5% |
| 4 | Also early appointments and 8 guests a core. A whole replica took the room of 21 partial ones at a voter | 149 in 420 s, and **the tree did not settle** | All in 53 s | None |
| 4 | c44954ff | Half in 164 s; 188 in 210 s | All in 71 s | None, and the slowest took 459 ms |
| 4 | 599f852e, where it takes the room of four | Half in 148 s, 90% in 197 s; 198 in 251 s | All in 53 s | None, and the slowest took 203 ms |

The third and fourth began 5 to 8 s after their clocks. The last two were ended before their last replicas were ready.

- **Two cores were a wrong guess.** Raft and the rounds cost the same whatever the crowd, and with its tunnel the leader was 70% busy while it fed nobody. No build finished there. But it showed [the second stall's cause](../bugs/shared-queues/waiting-replicas-take-the-voters-time.md), which the first fixes had not touched.
- **Four cores are too many to show the stall.** The new build was ahead until about 160 s, and then had the longer tail. Its last four took 62 to 107 s over their files, or 40 to 50 s to catch up, at a time when the median machine was 96% busy.
- **The first rule for room was worse than none.** Voters that were 70% busy shed 280 partial replicas onto machines that were full. Those then fell behind the logs and swapped again, and 18% of reads were refused.
- **A leaf** of this kind cannot feed 64. A partial replica with its share of the tunnel took about 3% of a core, and its upstream does the other half of each exchange. I did not measure that side alone.
- **57ab983d** was not run again. A voter of two cores was full at under 500 handshakes a second, so its limit of 1,000 could not have bound.

## The question for 500 machines

Written before they were borrowed. 100 machines did not settle it. With voters of two cores the old build stalls, but those voters are near their limit with no crowd at all. With four cores it does not stall, and the voters can feed every partial replica.

Does the start that stalled now finish with no failed write, with 988 whole replicas, and 950 partial ones that the followers cannot feed?

## 500 machines

1152474f, with five voters of 8 cores and 494 small machines, for 376 s. The old build was not run again.

| | Half | 90% | The last | Before, at 8e9a9c65 |
|---|---|---|---|---|
| 988 whole replicas | 338 s | **Not reached** | | None in 575 s |
| 1,976 partial ones | 37 s | 223 s | Three were not ready | |

**None of 549,000 writes failed,** where 41% had, and the slowest of the steady ones took 382 ms. The voters were about half busy, and each sent under 150 MB/s. 2.8 million reads and 4.8 million events were checked. 219 watches were cancelled by compaction.

**But the start did not finish.** Files doubled until 200 s, and 1,085 had been swapped in by 360 s. Yet only 532 whole replicas had been ready by then, about a fifth of reads were refused, and replicas left an upstream 19,700 times.

| Time | Questions a second at a voter | At a machine one hop down | That machine's core | Six hops down or more |
|---|---|---|---|---|
| 100 s | 190 | 106 | 100% | |
| 200 s | 250 | 84 | 100% | 24 questions; 87% |
| 240 s | 290 | 156 | 99% | 6; 81% |
| 350 s | Over 400 | 101, and 261 at eight that gave no metrics | 86%, and 100% | 3; 57% |

The last were last because they waited for others. Every search begins at the top, so the 32 replicas there paid a handshake for a fifth of all searches. That made them late, and with them their branches, which then searched too.
Replicas that were late for 20 s fell behind the logs, and needed another file. The median replica that did catch up waited 177 s for a donor, took 25 s over its file, and 11 s to catch up; a tenth took over 62 s for that.
With over 256 machines a tunnel also delays the first packet to a machine that it has not lately sent to, which every search meets. I could not separate that.

## The question for 244 machines

Written before they were borrowed. Does the tree settle if an upstream rations the searches that it sends on to its downstreams?
Three voters and 240 small machines are half of the last run: half the searches, and half as many replicas at the top. The build without rationing must fail to settle there, or the cluster is too small.

## 244 machines

Three voters of 8 cores, and 240 small machines with 480 whole replicas and 960 partial ones. The builds are 1152474f, and the same with [rationing](../bugs/shared-queues/searches-overload-the-top-of-the-tree.md).

| | Without | With |
|---|---|---|
| Whole ones ready after 100 s; 160 s; 218 s | 14; 32; 75 | 30; 102; 240 |
| Questions a second at a machine one hop down | 75 to 115 | 18 to 22 |
| Writes that failed | None of 268,000 | None of 555,000 |
| The slowest of the steady writes | 457 ms | 617 ms |

The run without was ended after 220 s, for lack of time. So it shows a start that is far slower, and not that it would have failed to settle. Nor was the build from before all these fixes run at this size.

| With rationing | Half | 90% | The last | The least possible |
|---|---|---|---|---|
| 480 whole replicas | 219 s | 264 s | 335 s | 58 s, for eight rounds of doubling from two followers at the earlier run's 159 MB/s |
| 960 partial ones | 22 s | 190 s | 254 s | |

- **Up to the 90%, replicas mostly waited for a donor:** 166 s at the median, against 34 s for the file and 6 s to catch up. So a round takes over four times what the link needs.
- **The donors were computing.** Machines in the first two levels were 95 to 100% busy throughout, with their tunnels, while those that waited were a third busy. Writing took 13 s of a file's 34. The voters were about half busy.
- **The last were last for slow transfers on full cores.** Their files took 51 to 133 s, and they then needed 12 to 46 s to catch up. Two of the last six shared a machine, and so did two others. One of the last ten had to begin twice, and six replicas needed a second file.
- **The last fifth of the partial ones** had no room at the voters, and read replicas take none while they send files.
- **The tree is not yet calm afterwards.** In the next two minutes it stayed 8 to 12 hops deep, a voter was still asked 80 to 100 times a second, and 1 to 4% of reads were refused. No replica needed another file. I did not trace that. Rationing gives a search for a better place few names, so it probably slows the climbing.

2.2 million reads and 3.0 million events were checked, and 11 watches were cancelled by compaction. During the start, guests' watchers were often over 2 s behind.

## What should come next

1. Run 500 machines with rationing.
2. Let acks tell the voters who has room, so that a search takes two questions and the tree can flatten.
3. Take less of a one-core donor for a file. That sets the length of each round.

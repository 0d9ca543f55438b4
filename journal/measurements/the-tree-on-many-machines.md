# The tree of read replicas on 100 and 500 machines

**Status:** current, for the builds that it names. [The cold start was run again](the-cold-start-again.md) after its fixes.

Each figure is one run. **No answer was wrong. But on 500 machines a cold start of 2,964 read replicas stalled twice, and the tree could not carry 1,976 partial ones.** With 988 whole and 494 partial ones, it came through a swap and the loss of a zone.
1,000 machines were asked for and refused: 500 was the most to be had.

## The method

Five voters stood in three zones, with the leader and one more in the first. Each other machine ran whole read replicas under `swapline host`, and partial ones that held one prefix for that machine and one shared key. Peers used mutual TLS.
On separate machines there were a million random values of 1 KB, in a file of 1.14 GB, and 1,000 writes a second. Logs kept 10 to 20 s of them, which is far less than the default, and history 60 s.

| Event | What was done |
|---|---|
| Cold start | All read replicas start at once, empty |
| Swap | Every other machine and one voter are frozen for 25 s. Times are from the thaw |
| Zone | The leader's zone is cut off for about 30 s, loses power, and starts again. Times are from that start |

A replica is *ready* once it has swapped and answers from its own file. A throwaway checker on each machine made five linearizable reads a second at each replica, and watched the shared key there for gaps.
It wrote at a voter, and no read could be older than that write or than an earlier read on the machine. A sample of reads was also set beside the writer's record by the clock, with 200 ms of slack, which covers replicas that are cut off.
`swapline torture record` ran on 15 replicas through each swap and zone. At the end every whole replica hashed the same revision, and each partial one's keys were compared with a whole one's.

## One machine

3e941192, with 12 MB of data and 100 writes a second. The zone was frozen and killed, and each fault lasted 14 s.

| 240 whole and 240 partial, on 32 cores | Whole: half; 90%; last | Partial |
|---|---|---|
| Cold start | 6.1; 8.2; 9.5 s | 3.5; 4.6; 5.7 s |
| Swap of 120 of each | 2.6; 3.1; 4.4 s, of the 115 that were seen unready | 0.2; 0.3; 0.4 s |
| Zone of 81 of each | 3.9; 4.5; 4.7 s | 1.4; 1.9; 2.1 s |

The cores were full throughout, so these times show only that nothing hangs. All 245 hashes were equal, and the swap's history passed. The zone's was stopped before its verdict.

**On four cores, 198 replicas never came up,** twice, at 40 writes a second. After 45 s, 9 of 132 had a file, and writes had stopped for 9.6 s. A voter's largest cost was TLS handshakes, one for each question of a search.
That led me to read what limits the questions. Only replicas that want a file got appointments. So 57ab983d gives one to every replica that is declined, 1 ms apart, and a replica under a stale upstream keeps it too. I did not expect that to cure the four cores, where most wanted a file, and did not try it there.

## The questions for 100 machines

Written before any machine was borrowed. On 32 cores, 480 read replicas with 12 MB each came through a cold start, a swap and the loss of a zone. That machine has no room for more data or more replicas, and its voters share their cores with the tree.

1. With 1 GB, a link and a disk each, how near do the three events come to what those allow, and what do the last replicas wait for?
2. While the voters have no leader, every read replica keeps asking each of them for a place. Do some thousands then keep the voters from recovering? On four shared cores, 198 did, but that may be the sharing.

## 100 machines

3e941192 with that change. The voters had 8 cores. 94 machines had one core and 4 GB, for two whole and four partial replicas.
With all at once, a link carried 135 MB/s and a disk 319, at the median. User-space tunnels on those same cores joined them, 2 ms apart, and processors differ by up to a factor of two.

| Event | Whole: half; 90%; last | The least possible | Partial |
|---|---|---|---|
| Cold start, 188 and 376 | 156; 198; over 204 s | 17 s for two files on a link. 50 s for six rounds of doubling | 6.4; 10; 14 s |
| Swap, 94 and 188 | 23; 32; 57 s | 7 s for two files on a disk | 1.5; 2.3; 5.6 s |
| Zone, 64 and 128 | 59; 81; 89 s | The same | 1.3; 1.7; 2.2 s |

- **Cold start.** The median replica waited 114 s for a donor, and then took 33 s over a file that its link carries in 8.4. Half of that was spent writing it. The last had files that took 70 to 118 s. Eight were not ready when I began the next experiment, so the last time is unknown.
- **Swap.** Only 57 MB crossed the link. The median wait for a donor was 3 s, and building the file took 14. The last two shared a machine, and took over 30 s to build. Of the replicas that were not frozen, 41 answered no read for up to 3.4 s when their upstreams froze.
- **Zone.** Writes stopped for 0.76 s. The median replica waited 46 s for a donor, since it waits up to a minute for one in its own zone, while 124 were free outside. The last two began at 57 s, on one machine.

**26 replicas are too many for one core.** With 20 more partial ones on each machine, no core was idle, a file of 11 MB took 20 s, and after 104 s two thirds of the partial ones were not ready.

So the second question had ten on each, and 1,128 read replicas in all. Three voters were frozen for 8 s. The whole replicas had the new build in both rows.

| Voters and partial replicas | Handshakes a second at a running voter | First write after the thaw | Whole ones read again: half; 90%; last | Partial |
|---|---|---|---|---|
| Before 57ab983d | 950 to 1,210 | 0.64 s | 3.1; 5.8; 20 s | 1.2; 2.8; 16 s |
| With it | At most 1,004 | 0.88 s | 5.0; 8.9; 32 s | 1.0; 1.9; 4.5 s |

**That shows no gain.** The crowd was just at the cap, and the old build did not collapse. I kept the change since 1,000 handshakes a second cost a voter about 0.8 of a core, and nothing else bounds them. With under 400 replicas, no appointment is further off than the longest pause between searches already was. It was [later taken out](../decisions/topologies/a-crowd-of-read-replicas.md#questions).
A first try of the old build is void: its command came late, and the freeze lasted 1 s.

## The questions for 1,000 machines

Written before they were borrowed. On 100 machines the small ones were full at 26 replicas each, so the crowd could not pass about 1,100, and the voters had room for all but 50 of the partial replicas.

1. Do the files still double in each round, when 4,000 replicas ask for one and appointments are 10 s away?
2. With 3,000 partial replicas, two thirds must hang from one-core machines, and from the highest first. Do those still feed the rest of the tree?
3. When the leader's zone is lost, do the voters elect another beside 2,700 replicas that all look for a place?

## 500 machines

8e9a9c65, with 494 small machines. A link carried 159 MB/s and a disk 317.

| Cold start | Whole ones ready, of 988 | The voters |
|---|---|---|
| With 1,976 partial ones, and clients at all | **None in 575 s.** 80 transfers began, and two ended | They sent 111 MB/s on average, and up to 350. 41% of writes failed, and a read there took 150 ms |
| The same, with clients only at the partial ones | **8 in 400 s.** A file took 69 to 134 s | They sent only 19 MB/s, with over a third of their cores idle. 0.6% of writes failed, and a read took 61 ms |
| Whole ones alone, with no clients | Half in 160 s, 90% in 188 s, all in 210 s | No write failed |

1. **An empty replica with one watcher borrows every event,** and not only those of the keys that are watched. 988 wanted 1 GB/s from the voters. In one follower's profile lending was the largest cost, and of the 112 GB that it had sent, 3.5 were feeds and files. Beats queued behind those bytes, so receivers left their donors as silent. `TestOnlyWatchedKeysAreBorrowed` shows the cause. The cold start on 100 machines paid this too.
2. **I expected that to be all, and it was not.** At the end of the second run the voters fed 1,277 partial replicas, and 476 had no upstream. Small packets probably filled the voters' tunnels, but that is not shown.
   My only count, of up to 330,000 TCP segments a second, was taken after the whole replicas had their clients back. Beats, read rounds, borrowing and searches are all candidates.
3. **By themselves the files do spread.** Five times the replicas took no longer than on 100 machines, which had clients. The least possible is 14 s for two files on a link, or 58 s for eight rounds of doubling.
   The median replica waited 130 s for a donor, and took 22 s over its file. The first zone had none ready until 93 s. Its only follower took over a minute for each file, and its host kept up to half of its cores waiting. Over a tenth of the machines started 20 s late, by my script's fault.

**The 1,976 partial replicas were then added, with clients at every replica, and the tree did not settle in 131 s.** Half were ready in 9 s, and 92 never. 37% of reads were refused, replicas changed upstream over 13,000 times, and 362 whole ones fell behind the short logs and swapped.
Some were 16 hops down. The likely cause is that a partial replica takes the highest place, so 64 can hang from each of the 32 one-core replicas that feed all the rest. I did not profile those.

With one partial replica on each machine, which the voters can all feed, it mended. The swap began 50 s later, while the tree was still deep.

| Event | Whole: half; 90%; last | The least possible | Partial |
|---|---|---|---|
| Swap, 494 and 247 | 17; 25; 36 s | 7 s for two files on a disk | 0.3; 0.5; 1.2 s |
| Zone, 330 and 165 | 53; 62; 72 s | The same | 0.6; 0.7; 1.3 s |

- **Swap.** The median replica waited 6.6 s for a donor and built for 8.1. The last found theirs after 17 s, six or seven hops down. **The others suffered too.** Of the 1,486 that were not frozen, 483 answered no read for up to 5.2 s at the freeze, and 543 for up to 15 s after the thaw, when 9% of their reads were refused. A voter then sent up to 645 MB/s, probably borrowed events, and one held 3.4 GB.
- **Zone.** Writes stopped for at most 0.64 s, and survivors' reads for at most 3.6 s. The cut took ten seconds to reach every machine, so it was gentler than a real one. The median replica again waited 44 s for a donor in its own zone, and built for 7. The last began at 57 s.

## The checks

| | 100 machines | 500 machines |
|---|---|---|
| Reads and watch events checked, none wrong | 2.0 and 3.1 million | 5.5 and 9.8 million |
| Watches cancelled by compaction | 2 | 369 |
| Recorded histories | Both passed | Both passed |
| Equal hashes | All 193 | All 993 |
| Replicas whose prefix matched the others' on their machine | All 569 | 1,485. Two whole ones timed out |

## What should come next

1. Borrow only the keys that are watched. `Want.Within` already does that for a partial replica. The hub's shelf serves watchers that come later, so it must then know what an excerpt lacks.
2. Count partial replicas against a small upstream's room, or send them to the leaves. Then repeat the second cold start, with the voters' packets counted by kind.
3. Take a difference from another zone without the minute's wait. It is a tenth of the file, and that wait was three quarters or more of a zone's return.
4. A partial replica sometimes leaves its upstream for "another history" just after its file, as 15 of 376 did in the first cold start. In the five that I read, it attached elsewhere within 0.1 s. The cause was not traced.

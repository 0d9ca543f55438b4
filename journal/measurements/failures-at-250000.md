# Failures at 250,000 machines

**Status:** current.

## The questions

Only the swap had a verdict at 250,000 machines. A run needs 32 cores that do nothing else, so each question had a borrowed machine to itself, and was written down first.

1. Is each fleet also held, under real conditions, through a killed leader, a dark zone and a rolling restart? What do a power cut, a stalled disk and twice the load do to it?
2. The same for the direct fleet once its heap is in huge pages, and for an upgrade from release 5.
3. Does room for repeated keep-alives end the storm after an overload or a power cut?
4. Do memory, the file and the latencies stay level through half an hour of swaps? And is half of the direct fleet held through the two faults that the whole is not?

The machines were virtual, with 24 cores for the replicas and 8 for the load. Their hosts kept up to 5.2 cores waiting, and the first had newer processors than the rest.
Their disks had 24 GB free, so **the Kubernetes fleet had real values,** and the others encrypted ones. Each cell is one run with seed 1, unless it says otherwise.
**No run had a wrong answer, or lost a lease.**

## The three faults, on ae797b5d

| | Kubernetes | Proxied | Direct |
|---|---|---|---|
| Killed leader | **Held** | **Held** | Not held. [With huge pages](../decisions/load/huge-pages.md#a-dear-heap-grows-into-huge-pages), **held in three of three** |
| Writes back after; longest read | 77; 84 ms | 294; 277 ms | 286 to 347; 384 to 453 ms |
| Dark zone | **Held** | **Held** | **Not held** |
| Writes back after; longest read | 400; 225 ms | 404; 357 ms | 430 ms; 3.4 s, and 461 ms at a bystander |
| Rolling restart | **Held** | **Held** | **Not held,** in two runs |
| Requests that failed; longest read | None of 3.6 million; 140 ms | None of 7.7 million; 140 ms | 451 of 24 million; 4.6 s, and 488 ms at a bystander |
| Read; write p99 through it | 14; 40 ms | 20; 41 ms | 4 s |
| Upgrade from release 5 | None of 3.7 million failed; 122 ms | None of 8.1 million failed; 246 ms | Not run |

Release 5 does not hold either fleet, so those two runs failed their steady gates, before the upgrade began. Both ended at version 6.
The direct fleet's other rolling restart was its machine's first run. It was 5 s late from the start, and 162,513 requests failed.

**At 125,000 machines the direct fleet was held through both,** on c51ccbc1. The longest read was 447 ms in the dark zone, with 5.2 cores kept waiting, and 148 ms in the rolling restart. The generator thinned both crowds.

### What stands in the direct fleet's way

**The load's eight cores.** They are 75% busy with the steady traffic. In both faults the generator sent requests 3 to 4 s late, while the replicas used 14 to 20 of their 24 cores and no bystander waited 500 ms.

- When a dark zone's connections fail, about 130,000 reads and 70,000 keep-alives are sent again within 3 s. At 200,000 machines those reads were still 2.5 s late.
- In a rolling restart it makes 90,000 handshakes, and moves over 200,000 watch streams. The host also kept 4.8 cores waiting in that run.

I guessed that the generator's dials were starving its retries, and had them wait while any timer was late. The retries were then 4.1 s late, and the recovery slower, so that was dropped.
[Separate machines](fleets-on-separate-machines.md#a-fourth-time-the-direct-fleet-with-processors-enough-for-its-load) gave the load its cores, but their links gave way. So it is not shown that the servers would hold these two faults.
[A later study](../decisions/failover/the-direct-fleet-in-a-failure.md) found the causes.

## A disk that stalls for 10 s

| Fleet | Whose | Verdict | Read; write p99 | Caught up after |
|---|---|---|---|---|
| Kubernetes | A follower's | Held | 35; 74 ms | 6.3 s |
| Proxied | The leader's | Held. Writes paused for 39 ms | 18; 42 ms | 4.7 s |
| Direct | The leader's | Not held, by 1.26% of reads, with 3.2 cores kept waiting | 52; 76 ms | 2.3 s |
| Direct | A follower's that fed a read replica | Not held. 13,981 reads were refused, and a broadcast was 1.3 s late | 74; 106 ms | 5.0 s |
| Direct | The same after the fix, with three read replicas | The stall's gates passed, and no read was refused. The steady reads before it missed | 42; 59 ms | 3.7 s |

**The fault that it found.** A voter whose log cannot sync goes on applying, until the leader's window to it is full. Under this load that takes 0.9 s, and a stall is declared only after 2.
The voter passes its own reads to peers meanwhile. But its read replica has no other helper, and refused reads for 1.1 s.

| Option | Verdict |
|---|---|
| A wider window | Not built. Its 8 MiB last 1.3 s here, and less under more writes |
| Other voters as a read replica's helpers | Not built. Its reads would still be late, and its watches too |
| A stall after 500 ms | Not built. The voter would be shunned for 3 s more, as a sender of files too, after any slow sync |
| **After 500 ms the voter tells its read replicas that it is leaving** | Chosen. They move only if another has room. The one above moved 0.7 s into the stall |

## A power cut of all five

| | Kubernetes | Proxied | Proxied, with [room for repeats](../decisions/leases/room-for-repeats.md) | Direct | Direct, with that room |
|---|---|---|---|---|---|
| All healthy after | 6.1 s | 3.4 s | 1.6 s | 8.9 s | 9.8 s |
| Longest read from then on | 90 ms | 926 ms | 500 ms | 4.2 s | 1.8 s |
| The same, at a bystander | | 532 ms | 305 ms | 1.1 s | 424 ms |
| Longest read before then | 1.05 s | 2.2 s | 1.65 s | | 2.0 s |
| The p99 limits hold after 10 s | Yes | No | Yes | No | No |
| A replica's memory | 1.0 GB | 4.4 GB | 2.2 GB | 4.9 GB | 3.0 GB |

So each run still fails the gate on reads, which also counts the time before all five serve. In the direct fleet the generator dialled 27 and 38 s late, and the last run had the dropped change to it.

## Overload

Doubling the 125,000 of earlier runs was no overload, and a run now says so if that happens. These multiply 250,000 by enough to have writes refused, for 10 s.

| | Kubernetes, times 2.6 | Proxied, times 2.4 | The same, with room for repeats | Direct, times 2 |
|---|---|---|---|---|
| Writes served, against the steady rate | 161% | 148% | 217% | 177% |
| Reads; keep-alives | 259% | 240; 165% | 240; 240% | 177; 200% |
| Recovered after | 3.5 s | 6.25 s | 0.75 s | 3.25 s |
| Longest read | 323 ms | 1.57 s | 576 ms | 2.6 s, which was the generator's |
| Write p99 | 4.6 s | 3.8 s | 1.5 s | 2.4 s |
| A replica's memory | 1.6 GB | 4.1 GB | 2.2 GB | 3.0 GB |

The direct fleet's servers were not overloaded: they refused nothing, and a bystander waited 152 ms at most. The third run missed its steady gates, as its machine's first.

**Refusals are cheap, but slow.** A write can wait 1 s for the throttle and 3 s for the leader's window before it is refused, and 3,495 of Kubernetes' passed their deadline of 5 s.
A shorter wait in a window that has stood for seconds would mend that. It was not built, since slow disks make such a window stand too, and their bursts must not be refused.

## Half an hour, with ten swaps

The Kubernetes fleet ran on c51ccbc1, with `--swaps 10 --steady 155s`. The host kept 2.1 cores waiting. **It was not held.** None of 478 million answers was wrong, and each swap took one install.

| Steady stretch | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Read p99, ms | 21 | 18 | 36 | 13 | 48 | 1,800 | 45 | 53 | 64 | 52 |
| Write p99, ms | 139 | 51 | 418 | 46 | 721 | 5,010 | 4,190 | 1,770 | 475 | 209 |
| Peak memory, GB | 0.54 | 0.57 | 0.52 | 0.65 | 1.2 | 2.6 | 1.6 | 1.0 | 1.1 | 0.90 |
| File, GB | 3.5 | 3.6 | 3.6 | 3.7 | 3.7 | 3.6 | 3.6 | 3.5 | 3.6 | 3.9 |

- **The file stayed level. The latencies did not,** and peak memory followed the queues of writes. Between those, replicas were back at 430 to 520 MB after twenty minutes.
- **The machine's disk failed for three minutes,** in the sixth round. For most of that time it took under 3 MB and 15 writes a second, against the usual 140 MB and 5,000. All five replicas shared it. They recovered by themselves once it did.
- The late reads of the last three stretches were not traced, so a drift in the servers is not ruled out.
- Before the disk failed, four swaps of five missed a gate after the return: three by a watch delay of 1.0 to 1.6 s, and one by a write p99 of 451 ms.

**A lead.** While every disk hung, the leader's flusher counted as stalled beside another's, and it handed over. The votes could not be synced, so there was no leader for about 25 s, and reads failed that the old one could have answered.
The guard against that, that a majority could sync a vote, had let it pass. This has no test, and is not mended.

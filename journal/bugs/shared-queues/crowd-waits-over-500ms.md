# A crowd's reads wait over 500 ms in a swap

**Status:** open in part. What remains is a [known issue](../../../docs/known-issues.md#reads-wait-over-500-ms-on-full-processors).

**Found by** the benchmark's `crowd` scene. **Two causes are fixed. It stays open for processors that are fuller still, and for scans.**

## Whose wait it is

A quiet 32-core virtual machine ran `swapline bench --scene crowd --data 2GB --steady 8s`, with no wrong answer. Beside it, a separate process with a core to itself read one key
from the swapping replica every 10 ms, on a connection of its own. Each cell has three runs. The fixed build is 15da8ab.

| Build | Cores for replicas, and for the load | Longest read in the swap | The generator's longest lag | The separate reader's longest | Reads refused and retried |
|---|---|---|---|---|---|
| 1a11b0e | 23 and 8 | 1,190, 974, 915 ms | 273, 341, 214 ms | 298, 167, 138 ms | 128, 0, 0 |
| Fixed | 23 and 8 | 1,030, 1,040, 953 ms | 63, 373, 389 ms | 266, 175, 187 ms | 0, 0, 0 |
| Fixed | 19 and 12 | 606, 746, 422 ms | 72, 58, 34 ms | 465, 374, 239 ms | 414, 4,255, 0 |
| Fixed | 15 and 16 | 882, 720, 751 ms | 41, 31, 31 ms | 602, 547, 523 ms | 38,463, 10,389, 30,858 |

**With eight cores for the load, most of the wait is the generator's:** the same replica answered another process within 300 ms. **With sixteen, it is the server's.** The crowd then really waits at the replica,
whose cores are full, and the separate reader misses the limit too, in the first five seconds after the replica's return. The host took 36 to 182 s of processor time from each run of the last two rows,
but for the one that passed, from which it took 1.5 s.

In the last row the swap also took 20 to 35 s, all 8,000 of the replica's watchers were cancelled as compacted, and a scan took up to 18 s. One scan failed.

**A failed try at separating the two.** The generator took each reply's arrival from the kernel's timestamp (`SO_TIMESTAMPNS`). That halved the median, but the longest wait fell only from 1,030 to 1,010 ms,
while the replica's own probes showed at most 270 ms. A read of a TCP socket gives the stamp of its last packet, so a later reply probably hides an earlier one. It was not kept. Only more cores for the generator separate them.

## Where the slowest reads wait

A patched replica noted, twice a second, its longest lap of the sockets and its longest time from taking a read to answering it. With 16 cores for the five replicas, the swapping one got three to six.
Its laps took 200 to 450 ms, and its slowest forwarded reads 250 to 560 ms more. The mean is fixed at 20,000 over the throughput, so only the tail can be cut.

1. **The timers began when a read was taken from its socket,** so their 300 ms came on top of the lap. The shorter of the last two laps now counts against them (`limits.after` in `serve/read`), and
   the pause before a refusal too. It takes two laps because a pause of the process makes one. A round keeps the time for one helper, since a refused read only comes back.
2. **The replica gave up processors in the middle of the crowd.** It halves `GOMAXPROCS` when it uses few cores, and on a full machine it gets few. Several of the worst half-seconds had 6 or 12 of 18. It now keeps them
   while requests queue in its sockets (`server/processors.go`).

Both builds had the probes, and took turns on a quiet machine. The first change alone, with 18 cores for the replicas and 14 for the load, could not be told from noise. No answer was wrong.

| Cores | Build | Longest read | Reads refused and retried, of about 8 million | Processor time lost to the host |
|---|---|---|---|---|
| 18 and 14 | Before | 960, 448, 453 ms | 87,073, 595, 128 | 1,209, 16, 2 s, with the next rows' runs |
| 18 and 14 | The first change | 506, 465, 402 ms | 42,771, 1,710, 1,849 | 221, 2, 4 s |
| 24 and 8 | Before | 2,470, 1,550, 821 ms | 1,930, 0, 0 | |
| 24 and 8 | The first change | 1,360, 1,030, 1,030 ms | 122, 0, 0 | |
| 16 and 16 | Before | 1,440, 513, 524 ms | 149,133, 43, 814 | 163, 1, 2 s |
| 16 and 16 | Both changes | **476, 448, 441 ms** | 23,118, 18,532, 16,771 | 3, 1, 6 s |

**Cost.** About 0.3% of the reads in such a swap are refused and go to another replica, where a few were answered late. The catch-up took 17 to 19 s, against 15 and 17 s in the two undisturbed runs before.

**Tests.** `TestTheWaitInASocketCountsAgainstAReadsLimit`, `TestOnlyLastingSlowLapsCountAsAWaitInTheSockets` and `TestProcessorsAreKeptWhileRequestsQueueInTheirSockets`. The first and last failed with their change taken out.

A model-run test of the fix paused a follower, made it stutter, and sent it bursts of 30,000 reads, with round trips of 0 to 380 ms. No read that began afterwards was refused.
On a starved core it found that [read replicas lost time too](crowd-cuts-short-a-downstreams-reads.md). There, with laps of about 400 ms, 4,000 to 9,500 of the crowd's reads got `Unavailable` in 6 s, against 150 to 1,500 before.

## What is left

- A lap of over about 400 ms cannot be made up for. One core under 20,000 readers has such laps, and refusing costs nearly as much as answering. `TestACrowdOnFullProcessorsWaitsAtMost500ms` is expected to fail.
- Scans give way to the crowd, so the swap added 1.6 to 5.1 s to the longest. Giving them more turns would lengthen the laps, and was not tried.
- With eight cores for the generator the gate still fails, on the generator's own laps of up to 1 s. The gate is unchanged.

## Beside the second release

With 16 and 16 cores, in turn, the longest read of 610a612 took 366, 462 and 463 ms, and that of 1a11b0e 516, 399 and 504 ms. The longest scan took 2.6, 3.3 and 11.1 s, against 3.3, 2.5 and 3.6 s.

### On a host that withheld processor time

1acbc72 ran three times in turn with 1a11b0e, each run being the full load with 1 GB and then the crowd on 16 and 16 cores. No answer was wrong.
The machine's cores waited 370 to 1,780 s for the host in each run of about 160 s, so these show starvation, and say little about a quiet machine.

| | 1acbc72 | 1a11b0e |
|---|---|---|
| Seconds lost to the host | 929, 1,769, 370 | 898, 1,780, 1,765 |
| Full load: longest read | 129, 420, 297 ms | 513, 542, 753 ms |
| Full load: steady write p50 | 19, 22, 23 ms | 39, 42, 34 ms |
| Crowd: longest read | 946, 1,310, 511 ms | 849, 882, 1,130 ms |
| Crowd: reads refused and retried | 648,741, 921,113, 49,604 | 34,540, 48,161, 54,300 |
| Crowd: the victim's memory, steady → swap | 523 → 682, 475 → 637, 460 → 624 MB | 503 → 1,000, 478 → 808, 487 → 903 MB |
| Crowd: scans that failed in the swap | 2, 1, 0 | 0, 2, 3 |

Starved like that, counting the socket's wait refuses about twenty times as many reads, and still misses the limit.

### On a quiet host again

The same commands at 45f3ba3, with 3 to 31 s lost to the host in a run. No answer was wrong.

| | 45f3ba3 | 1a11b0e |
|---|---|---|
| Full load: longest read in the swap | 30, 27, 32 ms | 30, 59, 41 ms |
| Full load: steady write p50 | 6.5, 6.3, 6.1 ms | 6.0, 5.6, 6.1 ms |
| Full load: steady write p99 | 17, 11, 13 ms | 11, 10, 14 ms |
| Full load: CPU for a request | 132, 123, 120 µs | 132, 119, 135 µs |
| Crowd: longest read | 444, **518**, 454 ms | 550, 447, 524 ms |
| Crowd: reads refused and retried | 5,772, 17,906, 11,392 | 1,046, 0, 1,280 |
| Crowd: longest scan | 3.3, 11.9, 9.3 s | 3.2, 2.6, 3.4 s |
| Crowd: catch-up | 17.5, 19.0, 15.8 s | 14.1, 13.3, 15.5 s |
| Crowd: the file | 3.6, 3.3, 3.6 GB | 2.5 GB each time |

So the three runs of three at 610a612 were partly luck, and the limit is not kept reliably.

### Why the file is larger and the scans longer

The scene asks for a defragmentation as the replica returns. The second release ended that with the swap. It [now runs again](../counting-space/defrag-leaves-a-purged-value.md) on the new file, while 32 scans pin it.
161c7bc ran the same command in turn with and without it. No answer was wrong.

| | With the defragmentation | `--defragment=false` |
|---|---|---|
| Seconds lost to the host | 32, 16, 56 | 16, 8, 122 |
| The file | 3.0, 3.7, 3.5 GB | 2.5, 2.5, 2.6 GB |
| Longest scan | 10.9, 8.5, 11.3 s | 2.7, 3.5, 12.2 s |
| Longest read | 479, 476, **557** ms | **544**, 477, **653** ms |
| Reads refused and retried | 7,452, 9,295, 28,897 | 9,912, 19,424, 129,562 |

So the size is the defragmentation's, and the reads' miss is not. The scans are as long whenever the replica is short of processor time, for the defragmentation or to the host.
By reading, a replica that then lags fetches a scan's 40 pieces from a peer one after another, each behind a lap of the sockets. That was not measured.
The fix is kept: the other choice is to fail a defragmentation that an operator asked for.

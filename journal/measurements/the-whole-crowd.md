# The direct fleet with its whole crowd

**Status:** current as a record. The aim was missed narrowly. [Later runs](where-a-crowds-time-goes.md) show where the time goes.

The direct fleet at 250,000 machines through a swap, under real conditions, with `--server-cpus 12-31 --load-cpus 0-11 --workers 12`. The load then dials all 30,000 clients in 3 s.
The machine was virtual and ran nothing else. The old build is ae797b5d and ran once, first. The new one is ffa4ba5a. Seeds were 7301 to 7304, and no answer was wrong.

| | Old | New | New | New |
|---|---|---|---|---|
| Held | No | No | No | No |
| Late reads from the return on. The gate is 1% | 6.7% | 1.33% | 1.54% | 1.24% |
| Late-read seconds | 1.64 | 0.20 | 0.23 | 0.20 |
| Read p99, ms: steady; from the return on | 19; 115 | 15; 53 | 15; 55 | 14; 52 |
| Write p99 from the return on, ms | 270 | 78 | 78 | 76 |
| Broadcast p99 from the return on, ms | 1,030 | 754 | 737 | 754 |
| Longest read, ms | 391 | 200 | 126 | 129 |
| Dials that timed out after 5 s | 8,978 | 373 | 0 | 2,142 |
| Catch-up, s | 19.5 | 10.2 | 9.5 | 10.7 |
| Steady µs a request | 91 | 89 | 86 | 87 |
| The returning replica's memory, GB | 2.4; 3.0 | 2.8; 2.8 | 2.6; 2.9 | 2.4; 2.7 |

The read gate is now the only one that fails. The new build also has the day's other work, such as [huge pages from the start](../decisions/load/huge-pages.md), and none of these changes has a verdict by itself:

| Change | What called for it, in a profile of the old build |
|---|---|
| [Asking for memory together](../decisions/reads/waiting-for-memory.md) | About 2.3 cores of first touches, on a busy machine |
| Slots for handshakes open only while somebody waits for one | A crowd began with six or more open on each replica. A quarter to a third of the first half second's reads were late |
| The last slot rests three quarters of the time while reads wait over 25 ms | Handshakes took 2.5 cores, which is five slots that rest half of the time, and the cores were still full |
| A client that has hung up in the line gets no handshake | Thousands of dials time out there |
| A crowd's events get a second sender only if one would not be through in 700 ms | Steady reads were late in the last quarter second of a broadcast, when each replica had two or three |
| A replica that was paused puts its collection off for 2 s | It took its peers for away, and collected on 4 more cores as the crowd came |
| In a swap, a dear heap is collected before it outgrows what the replica held | The replay took the returning replica from 2.8 to 3.7 GB in 2 s |

**I had expected a sixth less CPU, and got a twentieth, with huge pages included.** The profile that I went by was from a busy machine, where a request took 118 µs. Misses are probably cheaper on a quiet one.

## Other loads

The same machine and builds, one run each, with 24 cores for the replicas and 8 for the load.

| Load | Result | Limit |
|---|---|---|
| Direct, 350,000 | Not held. Steady read p99 27 ms at 80 µs a request, and 209 from the return on | Under 1% were late for 5 s, and then 10 to 40% for 5 s more. The load itself was 180 ms late at p99, so this is no verdict on the servers |
| Proxied, 375,000 | Not held. Steady read p99 26 ms at 111 µs, and 156 from the return on | Two spells of about 2 s, the second 8 s after the return, with 20 cores busy. Not traced |
| `direct-idle`, 250,000 | Not held. Read p99 28 ms, but watch delay 1.5 s, and 4 watches cancelled | The load dialled up to 3.7 s late, and a resumed watch's events probably include that |
| 66,000 requests a second in plain text, on 20 cores | Old 91 to 94 µs, new 92 to 96. The median write was 4.0 to 4.1 ms, and 4.1 to 4.3 | No gain. Syncs, links and wake-ups are over half of it |
| 20,000 readers on one core | The longest read took 472 ms with the old build, and 458 and 603 with the new | Their mean wait is 200 ms at 100,000 reads a second |

On a shared machine, the proxied fleet at 75,000 with `--link 1.6` had a read p99 of 37, 37 and 35 ms beside its backlog (b97e5620, seeds 8201 to 8203). At the returning replica it was 55, 48 and 44.

## What stands in the way

- **The cores are full for as long as the crowd lasts.** The replicas and the relay keep 18.6 of 20 busy for 5 s, and 2 to 6% of the reads are then late. Serializable reads are nearly as late, so they wait before any round.
  The peaks are the first half second, each broadcast, and the first collection after the crowd.
- **Reads can only gain at the cost of dials,** which already reach the 5 s for which clients wait. The next try is to keep the last slot resting for 200 ms after any delay, where it now waits 25, or 75 after a long one. Its one pair of runs was spoilt by other work.
- **A reconnection costs about 0.9 ms:** 6 cores more for 6,300 a second. The handshake is 0.4 of that, and over half of it is the arithmetic of `crypto/tls`.

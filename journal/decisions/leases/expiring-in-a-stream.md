# Ending leases as they run out

**Status:** current.

## The problem

The proxied fleet at 250,000 machines held its steady traffic, with a read p99 of 26 ms, and missed after a replica's return, at 70. The swap was the suspect. But timers on each stage of a read
showed that the index took 15 ms at p99 throughout, and that the late reads fell in one second, on the replicas that had stayed as much as on the one that returned.

| Half seconds after the return; each replica's applier at p97, ms | Leader | The three that stayed |
|---|---|---|
| Until 0.8 s | No read stage over 28 | No read stage over 28 |
| To 1.2 s | 38 | 87, 136, 59 |
| To 1.7 s | 43 | 56, 128, 53 |
| To 2.2 s | 29 | 23 at most |

That is when the scene's lapse falls: a twentieth of the leases run out within one second. The leader looked for such leases, ended them, and rested for 200 ms. So they reached the log
in heaps of 3,000 or so, each with its keys and their events. A linearizable read waits for all that is committed, and its helpers were as far behind. The link to the lapse is by its time: no run without it was made.

## Options

| Option | Verdict |
|---|---|
| Spread a heap over up to a second while requests are frequent | Written, and dropped unmeasured. A lease must end 0.5 to 0.7 s after its TTL |
| Stamp leases during that half second, before they are due | Not built. It moves only the lighter half of the work |
| Always look every 20 ms | Not built. A leader with no lease due would wake ten times as often |
| **Look again at once after finding 32 or more** | Chosen. Leases end sooner than before, in batches of two commits' worth |

The census for the automatic hold copies every timer, 14 MB at that size by reckoning. So one census stands for all the searches of the next 200 ms.

The first heap can still be 200 ms' worth, and leases that all run out in one instant are still one heap. The gain at full size had not been measured when this was written.

## What is next in the way

At 325,000 machines the steady read p99 was 52 ms. Nearly every late half second had a collection on that replica, with its applier 35 to 150 ms behind.

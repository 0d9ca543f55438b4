# Sharing the link between events and replies

**Status:** current.

A replica that returns owes its watchers seconds of events. Each connection took up to 192 KiB of them at once, so 200 connections put 38 MB before every reply.
On a link of 200 MB/s the read p99 was about 950 ms ([the bug](../../bugs/shared-queues/reads-wait-behind-events.md)). A trial with a token bucket brought that to 20 ms, but was told the link's rate.

## How to find the link

| Signal | Outcome |
|---|---|
| A stated rate, or the interface's speed | Not built. A cloud's cap shows in neither, and other traffic takes a changing part |
| HTTP/2 pings, which measure just what a reply would wait | Not built. They include the client's own delay. The load generator leaves events unread for 70 ms at p99, and would have been starved of them |
| A window for each connection | Not built. With 200 connections each would be 5 KB, and with 18,000 no size is small enough |
| The socket's bytes in the machine's own queue (`SO_MEMINFO`) | Not built. No client can disturb it, but it misses a cap in the hypervisor or the switch |
| A rate from TCP's acknowledgements, once a queue is seen | Not built. The first burst is out before anything is seen |
| **One window for all connections, on bytes that TCP has yet to see acknowledged** | Chosen |

The window grows while writes are acknowledged within 5 ms of their shortest round trip. When one is late, it shrinks to what would have passed in time.
It is never below 5 ms at the best rate of late, so somebody else's queue cannot starve it. Peers' traffic is not counted, but it lengthens the delay, and so takes its part.

**Slow clients** were the hard part, since their late acknowledgements look like a full link. Four rules answer that:

1. A link keeps packets in order, so a write is past it once any later write is acknowledged. The window thus goes by the quickest client.
2. A client with no room is left out, by `TCP_INFO`.
3. A full link keeps delivering. So silence doubles the window, where lateness shrinks it. (This rule [was wrong](../../bugs/shared-queues/replicas-on-one-link-outbid-each-other.md), and probes have replaced it.)
4. One connection alone never waits.

Linux puts off acknowledging one segment for 40 ms. So writes under 16 KiB have a second window, which allows 55 ms. That also keeps current watchers out of a backlog's line.

## Results

The proxied fleet through a swap, from the return on. Each row is one run.

| Link, and load | Build | Read p99 | Longest read | Rate found | Watchers current |
|---|---|---|---|---|---|
| 50 MB/s; three replicas on three busy cores, 15,000 machines, away for 13.5 s | 286cadd5 | 1.84 s | 3.16 s | | 4.55 s |
| | With the window | 74 ms | 132 ms | 46 to 51 MB/s | 4.76 s |
| 200 MB/s; 24 cores, 75,000 machines, away for 11.5 s | db10d9b5, on a quiet machine | 29 ms; 35 at the returning replica | 135 ms | | 2.6 s |
| | The same, on a busy one | 36 ms; 47 | 96 ms | 180 to 206 MB/s | 2.85 s |
| 10 Gbit/s; 250,000 machines, away for 11.5 s | db10d9b5, quiet | 52 ms | 115 ms | | 1.36 s |

In the last run the backlog left at about 200,000 events in 100 ms, which is the link's rate. On a fast link the window's own work did not show in a profile.
The simulator's story went from over 2 s to 0.2 s.

## A crowd behind a slow link of its own

The four rules were not enough. Such a crowd keeps acknowledging, late, just as a full link does. The quick client whose write would show the difference was waiting in line behind it.

| Option | Outcome |
|---|---|
| A least rate for the window | Not built. It fails on a link below that rate, and for a crowd above it |
| Separate windows for quick and slow clients | Not built. Under the window a slow crowd is acknowledged promptly too, so it would keep changing sides |
| A ping to each waiter | Not built. Proxies may limit pings |
| **A waiter sends one byte ahead. If that passes an earlier write, the waiter goes first** | Chosen. On a full link nothing passes, so nothing changes |

One quick watcher beside a crowd, in network namespaces; its delay's median and p99, one run each:

| The crowd, and the events a second | Release 5 | Window | With probes |
|---|---|---|---|
| 50 behind 10 Mbit/s; 200 of 32 KB | 1.9, 15 ms | 3.4, 6.2 s | 1.5, 7 ms |
| The same; 1,000 of 300 B | 1.1, 14 ms | 5 ms, 1.6 s | 4, 20 ms |
| 50 behind 100 Mbit/s; 500 of 4 KB | 1.5, 20 ms | 1.5, 3.9 s | 0.9, 160 ms |
| 500 behind 10 Mbit/s; 200 of 300 B | 2.1, 19 ms | 2.3, 272 ms | 1.4, 256 ms |
| 200 that are gone; 200 of 32 KB | 1.8, 19 ms | 3.3 ms, 1.5 s | 1.5, 148 ms |

With the replica's own link full at 400 Mbit/s, the read p99 was 355 ms in release 5, 13 with the window, and 15 with probes.

The last column is from a first form, which probed half as often. Probing more often took the third row to 9 ms, and left the last two at about 260.
Repeated probes were using up each look's share, so waiters that have sent none now go first. That took those two rows to 12 and 80 ms, and the read p99 on the full link was 20.
On an overloaded machine, where the puts themselves took up to 280 ms, that form's p99 was 93 to 577 ms.

## A window for each distance

A probe from 20 ms away never passes a write that waits for 5 ms. So a slow rack [still held up a distant watcher](../../bugs/shared-queues/slow-rack-holds-up-a-distant-watcher.md).

| Option | Outcome |
|---|---|
| Judge a probe net of its round trip | Not built. Each wins one write, which is 3 MB/s at 20 ms. Jitter is as large as the difference that it must see |
| Let the one window allow the round trip of whoever has passed | Not built. One false pass would put that round trip's queue on a full link |
| A private allowance for a connection that meets no queue | Not built. A distant crowd would all see the same empty queue, and then fill it together |
| **A window for each distance, called a lane** | Chosen. It is a fixed rule, and needs no new measurement |

A lane is half as wide as the queue that it may keep: the first ends at 2.5 ms. So within one, probes work as before.
The figures below are for three quarters. That passed the model, which has no jitter, but left a real watcher at 3 ms beside the rack 7 s behind. At half, watchers at 2 to 3 ms were up to 30 to 610 ms behind in six runs, and the most at the far edge of the rack's lane. With one window, one at 3 ms had been 710 behind.

The first form had lanes that knew little of each other, and lost what the window is for. Each step mended a part.
The model's median queue in ms, on a full link of its own, with the share that a lone distant client gets beside a slow rack:

| | A near crowd and one 80 ms away | Six distances | The same on 10 MB/s | Share at 20 ms, of 0.75 |
|---|---|---|---|---|
| One window | 5.3 | 5.9 | 11 | 0.002 |
| Lanes that divide the measured rate | 23 | 22 | 84 | 0.75 |
| And the least window | 24 | 24 | 42 | 0.75 |
| And no slack for bursts while a nearer lane is busy | 4.9 | 6.4 | 38 | 0.75 |

The rule that one connection alone never waits now counts all lanes.

On real processes, with the replica's own link full at 400 Mbit/s. Three runs each in turns, on two cores of a busy machine:

| Watchers with a backlog | Read median, ms: before; with lanes | Read p99, ms | The distant ones' MB/s |
|---|---|---|---|
| 100 near | 6.0 to 7.1; 5.9 to 7.0 | 14 to 22; 14 to 23 | |
| 100 near, and 100 at 20 ms | 9.0 to 12; 7.9 to 10 | 33 to 58; 32 to 92 | 20 to 21; 20 to 22 |
| 100 near, and 100 at 80 ms | 9.2 to 14; 7.0 to 7.7 | 35 to 121; 19 to 41 | 15 to 20; 11 to 14 |
| One near, and 100 at 80 ms | 44 to 52; 6.3 to 7.9 | 76 to 115; 57 to 82 | 37 to 44; 27 to 42 |

The code did not get simpler: it has about a hundred lines more. No design without probes was found that also holds the first burst of a crowd.

## Wrong guesses

- The first rule for shrinking went by the bytes still under way. Those fall with the window, while the old queue is still being measured, so it shrank again and again.
  In the model, clients 80 ms away got 0.71 of the link. It now goes by the bytes that were ahead of the late write, and they get over 0.9.
- Growth was at first in proportion to the unused share of the whole round trip. Those clients then got 0.24.

## What is left

- When hundreds of clients fall behind at once, a quick watcher still waits for its first probe. Eight go out in a millisecond, so a crowd of thousands would take tenths of a second. That was not measured.
- The goal of 25 ms is missed. In the 50 MB/s run all late reads fell in the two seconds in which the file and the borrowed events came *in*, and none in the 2.5 s of backlog after that.
  The window governs only what a replica sends. Pacing a donor and a lender by the receiver's queue is the next step.
- A crowd of small writes can keep 55 ms of queue. That was tested only in the model.
- Large lists do not ask the window. It would take one call in `rpc`, and a check of the lists' own time limits.
- Each busy lane can have a write of 16 KiB in the queue, which counts on a link under about 50 Mbit/s.
- A proxy that ends TCP hides any link beyond it.

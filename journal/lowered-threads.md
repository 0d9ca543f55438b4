# Bulk work at nice 10

## The problem

Bulk work gave way by resting for up to 200 ms between turns, with an onset and accounts of what it was owed ([reads-first](reads-first.md)). That made scans take seconds,
did nothing for password hashes, and did nothing against the other replicas on the same cores.

## What was built

While requests wait 20 ms or more, a piece of a scan, a transfer, a cleaning or a hash is handed to a thread at nice 10, and GOMAXPROCS rises by one for it (`d791745`).

| Choice | Why |
|---|---|
| Only while requests queue | Otherwise any busy neighbour would slow a transfer tenfold for nobody's sake, and each small list would pay for two wake-ups |
| Pieces are handed over | A thread cannot get its priority back without privileges. Lowering it needs none, and its test passes as an ordinary user |
| Threads for each kind | A hash takes 60 ms of CPU, so 600 ms there |
| Rests as well, past 100 ms | A priority is worth nothing against a quota |
| Turns stay, without their onset and accounts | Handshakes wait for the network, watch replay takes connections' locks, and reads wait for the applier. None can be lowered |

## Wrong at first

- **Each thread kept to an eighth of its own time.** On 22 cores with a crowd, a catch-up of 4 GB took 49 s beside idle cores. The share is now of all processors (`9faeb56`). That run was not repeated.
- **The threads were kept for good.** A killed process is torn down by its last thread. On a busy core that was a lowered one, or so I infer: reads sent to it waited 1.6 s for their sockets to close.
  Threads now end after 100 ms without work (`0c4c057`). One later run of `restart` in nine still had 1.69 s, probably from a replica that was killed while it had one.

## Against the same work at the usual priority

The alternative (`bcd3159`) ran each piece on its caller's thread, in a few slots, with the same rests. The two alternated on VMs of eight cores that ran nothing else.

| Case of `.ci/overload` | Slots: longest read, median and range | Nice 10 |
|---|---|---|
| `scene`: five replicas on five cores, a crowd on one | 508 ms, 236-955; 7 of 14 over 500 | 372 ms, 183-504; 1 of 13 |
| Its catch-up, in 11 pairs | 2.0-4.3 s | 4.2-9.7 s |
| `swap` | 421 ms, 393-615 | 409 ms, 327-437 |
| `crowd`, one core | 565 ms, 483-799 | 563 ms, 485-766 |
| `flood`, one core | 506 ms, 451-651 | 545 ms, 485-751 |
| `quota` | 573 ms, 537-593 | 666 ms, 510-714 |
| `neighbour` | 406 ms, 379-421 | 447 ms, 407-511 |

After the one-core cases I meant to remove the threads, and the scene changed my mind. They win where several processes share several cores, at the price of a catch-up that takes twice as long.
On one core they lose a little, perhaps because the added processor lets the collector take more. Both together were not built.

The second processor on one core was left as it is, and not measured again.

# Collecting a heap of 18,000 connections

**Status:** replaced by [fixed rules](fixed-rules-for-the-heap.md). c44954ff has this design.

## The problem

A replica of the direct fleet has 18,000 connections with mutual TLS, and about 450 MB live. It allocates about 90 MB a second, so Go collected it every five seconds.
The steady read p99 was 46 to 102 ms at 250,000 machines, against a gate of 50, and the late reads came in bunches.

Unless it says otherwise, a figure is from one run of five replicas on a 32-core virtual machine that other work shared. Its tails are weak evidence. [The fleet's runs](../../measurements/the-direct-fleet.md) are from a quiet one.

## What a collection costs

A patched build turned Go's own collections off, and forced one on another replica every 1.25 s. Each round had another number of processors. The bystander reads from every replica, 50 times a second.

| Processors | A collection, with its sweep, ms | The bystander's longest read, ms |
|---|---|---|
| 6, while the heap still grew into fresh memory | 388 to 664 | 106 |
| 24 | 197 to 331 | 44 |
| 12 | 187 to 364 | 42 |
| 6 | 342 to 516 | 42 |
| 8 | 231 to 425 | 28 |

I had expected far worse. Processors that mark for want of work steal no goroutines and run no timers, so I thought that a pass's shares would all run in turn.
But the runtime's trace showed a wait for a processor of 4 to 15 ms at p99, against 1 ms otherwise. And no goroutine had to help with marking. **So a collection with room to spare makes hardly a read late.**

The next build had five times the room, and left the start to Go. In its two collections **the bystander waited 251 and 709 ms.**
Go starts when it thinks that just enough room is left, which can be a twentieth: 73 MB there. Allocation comes in bursts of about that size, probably from flushes. Past the goal, every goroutine that allocates must mark, or wait for the end.
That reading is from the runtime's source, and from the difference between the two runs. No trace of such a collection was taken.

## Chosen

| Rule | Why |
|---|---|
| A heap is *dear* if over 48 MiB of it can hold pointers. Each further byte earns ten of room, up to 2 GiB and 30 s of allocation | Marking costs by pointers, and not by size. A large cache of bytes earns nothing, and a small replica stays small |
| That room is whole with 8 GiB of memory, and nothing with 1 GiB | The page cache needs the memory more |
| The pacer starts the collection itself, with two reserves left, each a fifth of the heap | No goroutine helps with marking |
| It uses up the first reserve rather than collect while a fleet connects | A reconnection makes about 100 KB of garbage, when no processor is free |
| While a voter is away, it collects at a third of the room | A fleet that took 7 s to connect outlasted the reserve. The collections that followed, on full cores, were probably [the late reads](../../measurements/the-direct-fleet.md) |
| It hesitates for up to 3 s, drawn anew each time | Replicas with one load all collected within the same second or two, and most of all after a fleet had connected |
| The runtime keeps four processors spare, so a replica with two busy cores has 12 | With six, the collector's share and a flush leave requests next to none |

Without the two rules before the last, the steady read p99 was 31 ms on 20 cores. Through the swap that followed, collections were 11 to 15 s apart. The rules were not timed apart, but for the third.

**Cost.** A replica of that fleet takes 2.5 to 3 GB where it took 1.3. `GOGC=100` gives that back.

## Replies earn no room

The first rule took any heap with many pointers for a fleet's. But a list that is built whole is all pointers too, so a flood of lists earned the whole 2 GiB, and then filled it. [One of the cases that earlier reviews wrote](../../reviews/sixth-release-cases.md) showed that.
So while clients hold over half of their budget, the marked bytes that count cannot rise. A replica keeps the room that it has earned.

| The most anonymous memory, MB, in one run each | 00fa7121 | Before | Before, with `GOGC=100` | After |
|---|---|---|---|---|
| 4,000 clients each list 40,000 leases | 548 | 2,703; 2,457 | 584 | 653 |
| 4,000 clients each list 40,000 keys, sorted | | 2,346 | | 457 |
| 200 clients each list 400,000 leases | | 1,764 | | 573 |

Two other ways were not built. Room by the number of connections would take it from a fleet behind proxies, which has few. Subtracting the budget's bytes would take it from a fleet just as that reconnects and lists.

## Fewer bytes for a connection

A heap profile of one replica had 17 KB for each connection, with its two streams and two watches.

| Part | KB | Done |
|---|---|---|
| The buffers of `crypto/tls`, which the client's hello has grown | 3.6 | Nothing. They hold no pointers, and the library cannot release them |
| The client's parsed certificate, in about 15 objects | 2.4 | [Shared](a-fleet-that-reconnects.md) among the connections that show the same one |
| Two ciphers, and the rest of TLS | 2.7 | Nothing |
| The connection, and its two streams | 2.1 | Nothing |
| The table of HPACK | 0.9 | Not built: a ring of bytes. It would save perhaps a tenth of the marking, and each field would have to be copied out |

## Not built

- **Touching the room at the start.** A replica touches it while its fleet connects, and a ballast would count against `GOMEMLIMIT`. So a young replica's memory still grows for a cycle, and a benchmark can take that for the swap's.
- **Less garbage for a request.** By the sizes of its objects a read makes 1 KB, which is a quarter of a replica's garbage. Reusing streams would need every handler to give up its pointer in time.

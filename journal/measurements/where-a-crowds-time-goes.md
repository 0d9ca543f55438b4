# Where the time goes when the direct fleet returns

**Status:** current. The fleet is held where its crowd fits into the spare cores, and missed where it does not.

```sh
swapline bench --scene direct --workers 12 --load-cpus 0-11 --server-cpus 12-31
```

That is 250,000 machines through a swap, under real conditions, with the whole crowd: 30,000 clients reconnect within 3 s, and list and watch again. The replicas have 20 cores, and not their usual 24, since [the load needs 12](../bugs/faulty-tests/a-thinned-crowd-passed.md).
Both machines were virtual, with 32 cores, and ran nothing else. Each column is one run, and no answer was wrong. The second machine takes a fifth longer for the same request, so **the columns do not compare the builds.**

| | c44954ff, the faster machine | 51fdfec5, the slower one |
|---|---|---|
| Held | Yes | No |
| Steady: cores busy; µs a request | 9.9; 73 | 12.1; 89 |
| The crowd's work, in core-seconds | 23 | 29, by scaling |
| Cores to spare for it, beside the traffic and the relay | 9.3 | 7 |
| **The limit:** that work over those cores, with nothing for the swap | 2.5 s, so the planned 3 s | 4.1 s |
| Clients watching again, from the return: half; 90%; the last | 1.6; 2.8; 3.1 s | The last after about 8 s |
| One client's reconnection: typical; slowest 1% | 63; 225 ms | 2.7; 5.2 s |
| Dials that timed out after 5 s | 0 | 9,147 |
| Reads, typical and slowest 1%: steady | 5.6, 10 ms | 7.7, 15 ms |
| The same, from the return on | 7.3, 33 ms | 16, 88 ms |
| The load's own lateness with dials, at p99 | 37 ms in its backlog | 193 ms |
| Catch-up | 5.8 s | 7.0 s |

On the faster machine the last clients were last because they were planned so. On the slower one they waited for a slot, since reads go first. They then gave up, and dialled again.
A machine of the slower kind held c44954ff twice, narrowly, at 46 and 48 ms. That build put off its transfer and [its collections](../decisions/load/fixed-rules-for-the-heap.md) for a crowd, which 51fdfec5 does not.

## What the cores did

From the kernel's counters, on the faster machine. The crowd's column covers 2 s in its middle.

| Of 20 cores | Steady | In the crowd |
|---|---|---|
| Computing | 4.9 | 10.4 |
| In system calls and the network's interrupts, which is mostly sending | 5.3 | 7.2 |
| Waiting for the disk | 0.4 | 0.0 |
| Idle | 9.3 | 2.4 |
| **The replicas' threads that were ready, and had no core** | 1.7 | 24 |

**So reads wait in the kernel's run queues.** Five processes each run threads for up to all 20 cores, and the kernel does not know a handshake's thread from a read's. Serializable reads, which need no round and no peer, were nearly as late as the others: 28 ms at p99, against 33.
That is also why a fleet can miss while the servers *average* half of their cores. This run averaged 12.8 of 20 from the return on, and used 17 for the 3 s in which reads were late.

## What a reconnection costs

From the leader's profile, over its 6,000.

| Part | µs |
|---|---|
| The arithmetic of TLS: X25519 100, ML-KEM 90, checking the client's signature 80, signing 45 | 315 |
| The rest of the handshake: its system calls, key schedule and certificate, and joining the poller | 225 |
| The lists, of 22 keys and of one | 140 |
| Closing the old connection | 55 |
| Accepting, and opening the streams | 45 |
| **All** | **765** |

Nothing was made cheaper. Outside `crypto/tls`, the largest single part is 45 µs for reading the list's records. Leaving out ML-KEM would weaken every client's connection, and resuming sessions needs clients that do so, which etcd's do not.

## A fixed rule for handshakes: tried, and not landed

The slots for handshakes [follow the reads' delay](../decisions/load/a-fleet-that-reconnects.md#the-slots). I expected to replace that with a fixed number, if each step of a handshake first gave its core to any thread that waited (`sched_yield`). Unlike a thread of low priority, that holds up no collection.

One process changed its rule every 6 s, and a third of the fleet reconnected in each period. The fleet was at 0.7 of its size, on 14 cores of the slower kind. **The run is void:** the load could not make a crowd every 6 s, and fell 12 to 26 s behind, so each rule met a standing line of dials.

| Rule | Read p99 in each of three periods, ms | Median dial, ms |
|---|---|---|
| Slots follow the delay, as they do | 90, 66, 104 | 819 |
| Fixed at half of the processors | 541, 52, 483 | 508 |
| The same, and each step yields its core | 125, 50, 111 | 221 |
| The same, and a broadcast's senders yield too | 113, 606, 287 | 557 |
| Two slots, with both yields | 70, 117, 60 | 516 |
| Slots follow the delay, with both yields | 52, 72, 135 | 885 |

Fixed slots alone are far worse, so the controller stays. Yielding seems to win most of that back, but the fourth row says otherwise, and no rule came near 50 ms.

The yield was then added to the controller, and timed through real swaps with the load on time: half of the fleet on 10 cores of a machine that had other work, in turns. Without it the read p99 was 76, 70 and 76 ms, and up to 25 dials timed out. With it they were 68 and 164 ms, and 2,245 and 11,295 dials. So it only lets the crowd in more slowly.
Two earlier tries, at 300,000 machines and on a shared machine, overloaded the load generator so far that they showed nothing.

## What stands in the way

The day's last build, 3d7638dd, was held in none of three runs on a machine of the slower kind, and release 6 in one. Their read p99 was 52 to 58 ms against 50 to 63, and no other gate failed. Up to 2,430 and 3,092 dials timed out.

- **The crowd's work does not fit.** With 7 spare cores it needs 4.1 s, before any transfer. No order of work then keeps both reads and dials quick. With the usual 24 cores it would need 2.6 s, but 32 cores cannot play that.
- **At 500,000 machines the steady traffic alone would take 20 to 24 cores,** by scaling.
- **No gate judges a dial.** A replica that lets nobody in has quick reads. Read the row `connection made` beside the verdict.

# Letting in a fleet that reconnects

**Status:** current. The aim of 500 ms for every new connection is missed when the processors are full.

## The problem

As a replica returns, 30,000 clients of the direct fleet connect again within 3 s, list their keys and open their streams. With 286cadd5 the read p99 was then 200 to 250 ms, against a gate of 50.
When the load had the cores to make all 10,000 handshakes a second, the replicas collapsed, and 155,000 reads failed.

Handshakes could take half of the processors that a replica was given. That is 12 of 24, on a machine that five replicas share, and more than the six that its runtime was using. They rested only once requests had queued for 40 ms.

## What a reconnection costs

`perf` sampled the replicas' 24 cores for 3.5 s from the return, at 250,000 machines and about 7,500 reconnections a second. The build is near 9017a4cd.

| Cores | For |
|---|---|
| 4.4, and about 0.4 more in assembly that hides its callers | Accepting, and handshakes |
| 1.4 | Lists of 22 keys, with the reads that peers answer |
| 0.5; 0.4 | Closing the old connections; opening streams and watches |
| 3.3; 2.8 | Reads; the poller |
| 2.3; 0.7 | Events; keep-alives |
| 3.8 | Raft, applying, the file, the relay between zones, Go's scheduler and the rest |
| 3.5 | Idle |

So a reconnection costs about 1 ms, and the planned crowd needs ten cores beside a steady 12 to 14. Of a handshake, the key exchange is a third, and the two signatures a sixth. Those stay with `crypto/tls`.
**The crowd barely fits in 24 cores, so what counts is who waits.**

## What was changed

| Change | Gain by itself |
|---|---|
| A chain that has passed is not verified again (`certs/chains.go`) | 100 µs becomes 0.5, which was a sixth of a handshake |
| Connections with the same certificate share one parsed copy | 2.4 of a connection's 17 KB |
| A connection keeps its client's name, where each call copied the state of TLS | 0.8% of the steady profile |
| A lone keep-alive needs no goroutine (`api/quickrenewal.go`) | 73, 66 and 72 µs became 65, 67 and 55, in turn, on one replica of a busy machine. That is hardly beyond the noise |
| No farewell of TLS to a client that has closed its socket | 0.19 of 20 cores in the crowd |
| Handshakes run on reused goroutines | Growing stacks was 4% of one. Not timed since |
| The goroutines of a pass take 16 sockets at a time from one list (`rpc/crew.go`) | Not timed. In its test, a stalled one holds up 16 sockets and not its whole part |
| Slots for handshakes follow the reads' delay (`rpc/slots.go`) | Not timed apart. [The fleet's runs](../../measurements/the-direct-fleet.md) have the whole |
| A transfer, merges of huge pages and [a collection](dear-heaps.md) wait for the crowd | The same |

The cache of chains helps only where a replica sees a certificate again. The benchmark's 1,000 users each have 18 connections to it. With a certificate for each machine, it helps those that come back to the same replica, up to about 20,000.
An entry lasts until the next date at which any certificate involved begins or ends, and new files empty the cache. Revocations and names are checked in each handshake, and the client still proves its key.
**It costs a clear alert:** a client now hears `bad certificate` for an unknown authority or an expired certificate too. The replica's log has the reason.

## The slots

Every 25 ms the slots ask whether a read has waited over 12.5 ms, in the sockets or after its index. That is a quarter of the gate. If so, and the processors are busy, half of the slots close. Otherwise one more opens.
A begun handshake goes before a new one. New ones go oldest first, until the line is a second long, and then newest first, as they all did before.
Lists and new watches need no rule of their own, since they follow the handshakes.

| Option | Verdict |
|---|---|
| One slot, and one more for each 150 ms that handshakes have waited | Written, and dropped before any run. When the crowd does not fit, the line only grows, so every slot opens just when reads need them |
| Halving down to one slot | On 20 cores of a shared machine, 6 to 23% of the reads were still late in the crowd's seconds. So the last slot now rests for half of the time |
| The same threshold on the returning replica | Its reads go through a peer, and nearly always seemed delayed. Most of the dials that timed out were to it, and the crowd lasted for over 7 s. It now allows them twice as long |
| Handshakes on threads of a low priority | Not built. Such a thread holds one of Go's processors while it starves, so a stop of the world would wait for it. A thread also cannot raise its priority again |

[Later](../../measurements/the-whole-crowd.md), slots came to open only on demand, and the last one to rest for longer.

## What still stands in the way

- **Reads and new connections cannot both be quick once the cores are full.** With 20 cores and the whole crowd, thousands of dials time out after 5 s and are made again.
- **A read costs about 55 µs, against a floor of 11.** The kernel's send is 15 of them here, since it also runs the link, the client's side of TCP and the acknowledgement. The rest is flat, and mostly misses of the cache.
- **A read still crosses single threads:** the poller's wait for its sockets, the links and the applier. A pass also still waits for a goroutine that is stalled in the middle of its 16 sockets.
  Passes that overlap would need each connection's turn to exclude another, and laps to be measured in some other way. That was not built, since the other threads would remain.

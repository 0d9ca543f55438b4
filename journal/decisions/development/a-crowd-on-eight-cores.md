# A reconnecting crowd on the load's eight cores

**Status:** current, but dials now give way [for 250 ms at most](../../bugs/faulty-tests/a-thinned-crowd-passed.md).

## The problem

In the direct fleet, 30,000 clients reconnect within 3 s. At 250,000 machines the load's own lateness was 72 to 117 ms at p99, so no server could have passed the gate of 50 ms.
It also made only 2,400 to 2,700 handshakes a second, which spared the servers.

A profile showed why. The steady traffic takes 5.6 of the 8 cores, half of it in the kernel, and nearly all of the rest in waiting for each connection's memory. A reconnection took 0.8 ms more, of which the handshake was 0.55.
The whole crowd would so need 14 cores. And a loop that was behind still gave a fixed share of each turn to dials and to unasked input.

## What changed

- A loop that is behind starts no dial, but for one in 20 ms, and gives unasked input a short turn.
- The crowd's keys and hellos are made in the warm-up. They were 22% of a handshake.
- A server's chain is checked once for each configuration, which was about 8%. Each handshake still proves the key.
- The next connections' state is prefetched, and twice as much heap is touched beforehand.

These were not timed one by one. The servers see the same bytes as before.

One run of each cell, in turns, on a quiet machine, against the server of b9314811, which had no speed work yet. Times are p99 from the return on, with the old generator first.

| Machines; cores of load and servers | The load's lateness, ms | Handshakes a second | Read p99, ms | A bystander's |
|---|---|---|---|---|
| 250,000; 8 and 24 | 72; 7.6 | 2,400; 3,500 | 156; 201 | 111; 160 |
| 125,000; 8 and 24 | 2.6; 2.6 | 5,100; 6,800 | 84; 229 | 76; 213 |
| 250,000; 12 and 20 | 27; 5.1 | 8,000; 9,400 | 737; 868 | 483; 606 |

So the old figures flattered the servers. With nearly the whole crowd, they failed over 100,000 reads.

## Not taken

| Option | Why |
|---|---|
| A TLS client of our own, which skips the signatures and reuses its keys | Perhaps 0.1 ms a handshake, by estimate. The project writes no cryptography |
| Resuming sessions, or leaving out ML-KEM | etcd's clients do neither, and the servers would have less to do |
| Handshakes on the servers' idle cores, at idle priority | A starved thread would hold up the worker's collector, and a TLS state cannot move to another process |
| Pooling each request's objects | About 8% of the load's time, which does not close the gap |

Eight cores cannot play the whole crowd. So the direct fleet is also run with 12 cores for the load and 20 for the servers, which is harder on both counts.

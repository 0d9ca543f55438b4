# Why handshakes use one core of three

**Status:** current. Nothing was changed.

**Question.** In a model-run test, 6,000 clients took 47 s to get into a replica with three cores, against 31 s on etcd. Handshakes used one core.

**Cause.** It is [by design](../decisions/load/reads-first.md#tls). `newHandshakeSlots` gives handshakes half of the cores, rounded down, so that a crowd cannot hold up the clients that are connected. Of three cores that is one.

**Measured.** One replica with an RSA-4096 certificate got 500 handshakes at once, while a connected client read one key every 5 ms. Server and clients shared three cores of a busy machine. Three rounds alternated.

| Slots | Time for all, in s | Read median, in ms | Read p99, in ms | Longest read, in ms |
|---|---|---|---|---|
| 1, as now | 5.5, 4.6, 4.9 | 0.4 | 5, 5, 5 | 131, 99, 126 |
| 2 | 3.0, 2.8, 2.8 | 0.4 | 7, 9, 8 | 114, 107, 140 |
| 3 | 2.3, 1.9, 2.0 | 6 to 7 | 31, 23, 21 | 150, 145, 204 |

So the slots are the limit. The 10 ms for each handshake is close to the 8 ms of the first test, which suggests that it too had a large RSA key. A handshake [with an elliptic key](fleets-under-tls.md) takes about 0.5 ms.

**Why nothing changed.** It is a trade between new clients and connected ones, and no fault. Rounding up would let clients in 1.7 times as fast here, at little cost to one idle reader.
But the limit is there for a replica that is busy, which this did not try. Time reads at a loaded replica of three cores before changing it.

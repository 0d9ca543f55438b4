# A write at a light load

**Status:** current.

## The problem

At a quarter of the brief's rates, 1,500 writes and 15,000 reads a second, the median write took 2.9 to 3.2 ms where ZooKeeper's took 2.3. Those include the load generator's own lag.
Two waits were suspected. A leader kept each batch back until the last was committed, or for 1 ms. And each voter syncs twice before it acknowledges: the batch, and then [its mark](../storage/one-sync.md).

## Measured

Separate runs on a shared machine said nothing: one build gave from 2.7 to 5.7 ms. So one cluster changed variants every 400 ms by the clock, and the client sorted its writes by when they began.
Five replicas and 300 connections shared five cores and one disk. Values had 1 KB, and each row is 9.6 s.

| Writes a second; p50 / p90, ms | One batch in flight | Up to four | Four, and no wait for the mark |
|---|---|---|---|
| 1,500 | 2.21 / 4.05 | 2.17 / 3.87 | 1.53 / 2.78 |
| 1,500 | 2.17 / 3.14 | 1.91 / 2.86 | 1.39 / 2.12 |
| 500 | 1.89 / 2.76 | 1.71 / 2.41 | 1.43 / 1.91 |

## The choice

8b20befb let four batches be in flight while under 2,500 writes came in a second. I had expected half a millisecond, and that test gave a fifth of one: a write that no longer waits for a commit
waits for the sync that is running. On a quiet machine, with the reads too, it lost outright, and was removed.

| Two steps of one run each | Write p50, ms | µs a request |
|---|---|---|
| **One batch in flight** | 3.28, 3.17 | 362, 361 |
| Up to four | 3.90, 3.40 | 401, 398 |

The mark is the larger wait, and the whole gap to 1.5 ms. It stays, since without it a lost batch passes for a torn one.

## At the full rates

66,000 requests a second on that machine, two steps of one run each. ZooKeeper's figures are from an earlier run on a like machine.

| | Read p50, ms | Write p50, ms | µs a request |
|---|---|---|---|
| Rounds 0.5 ms apart or more | 1.90, 1.86 | 4.68, 4.49 | 109, 107 |
| **Rounds 1.5 ms apart** | 2.70, 2.64 | 4.53, 4.30 | 95, 92 |
| The first, with a leader that waits 1 ms for a commit and not 3 | 1.85, 1.85 | 3.99, 3.97 | 118, 117 |
| ZooKeeper | 4.52 | 3.86 | 214 |

Reads had latency to spare, and now pay 0.8 ms for an eighth of the CPU. The aims of 85 µs and of ZooKeeper's median write are both missed, and the last row but one shows that they pull against each other.

## One queue for floods and the throttle

Merging `write/line.go` into `guard/gate.go` was planned, and not built. The gate reads how long a user's writes wait as evidence of whether they are a flood or a load, and writes that the throttle
holds would spoil that. The line also holds writes that have no user, and its room opens with time and not only when a write ends. One queue would need both sets of rules.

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

Up to four batches may be in flight while under 2,500 writes come in a second, and the replica gathers nothing. A leader with no clients of its own cannot go by its requests alone, so the batcher counts its own items.

I had expected half a millisecond, and got a fifth of one. A write that no longer waits for a commit waits for the sync that is running. It costs about a tenth more CPU at that load (379 and 395 µs a request against 327 to 354, in noisy runs).

The mark is the larger wait, and the whole gap to 1.5 ms. It stays, since without it a lost batch passes for a torn one.

## One queue for floods and the throttle

Merging `write/line.go` into `guard/gate.go` was planned, and not built. The gate reads how long a user's writes wait as evidence of whether they are a flood or a load, and writes that the throttle
holds would spoil that. The line also holds writes that have no user, and its room opens with time and not only when a write ends. One queue would need both sets of rules.

# The swap of 8 GB was slower than release 5's, with twice the memory

**Status:** open in part.

**Found by** model-run benchmarks of release 6, with two load generators.

**How it showed.** Under the full load a catch-up took 5.2 to 10.7 s against 4.0 to 6.2, the median read 3.0 ms against 2.0, and a replica 0.9 GB against 0.5.

**Cause.** Two passes over the sockets always shared a read round. The heap got room for a fleet that needed none, and the cache kept every leaf. No cause of the slower catch-up was found in the code.

**Fix.** [Fixed rules](../../decisions/load/fixed-rules-for-the-heap.md) for those three. Memory is [now](../../measurements/after-the-fixed-rules.md) 0.4 to 0.6 GB, and the median read 2.2 to 2.3 ms.

**Still open.** The catch-up takes 5.3 to 9.3 s. Nine tenths of it are the writing of the file, which [varies threefold](../../measurements/where-the-time-goes.md#the-swap-of-8-gb-under-the-full-load) with the machine's memory and disk, in release 5 too.
A test of it would time the machine, so there is none.

**Tests.** `TestOnlyABusySmallHeapOrTLSConnectionsEarnRoom` (server) holds the heap's rule. Only the benchmark shows the other two.

**Cost.** A request of that load takes 8 to 14% more CPU than in release 6.

# Steady lists took a replica to 1.9 GB

**Status:** fixed.

**Found by** a model-run check of the promises. It broke read-8.

**How it showed.** A few dozen clients kept listing 40,000 leases. They held under half of the clients' budget of 384 MiB, and yet the replica took 1.9 GB.

**Cause.** The collector's pacer took any heap with many pointers for a fleet's connections, and gave it up to 3 GiB of room. A reply that is being built is all pointers too.
An earlier fix withheld the room only while clients held over half of their budget.

**Fix.** The guess is gone. [Room comes from the count of open TLS connections](../../decisions/load/fixed-rules-for-the-heap.md), and no request earns any.

**Tests.** `TestAFewClientsThatKeepListingLeasesTakeBoundedMemory` (lab/scenarios) was an expected failure, and is now plain. Without the fix it saw 1,143 and 1,807 MiB, against its limit of 512. `TestOnlyABusySmallHeapOrTLSConnectionsEarnRoom` (server) holds the rule.

**Cost.** A replica with few connections and a large heap is collected as often as in release 5.

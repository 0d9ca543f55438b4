# A live waiter at a swapping replica lost its turn

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** A follower fetched a snapshot for 30 s, and answered reads and writes meanwhile. A Lock call there missed its turn, and failed with `Aborted` once the swap had ended.

**Cause.** Only a watch woke the waiter, and the replica's events were hundreds of revisions behind. The leader [keeps a turn for 10 s](dead-replica-keeps-a-waiters-key.md).

**Fix.** Every 2 s, a replica's waiters share a read round. If that finds its file behind, each reads the key ahead of it through a peer.

**Cost.** That round while any call waits, and a read of one key for each waiter while the replica lags.

**Test.** `TestAWaiterTakesItsTurnThoughItsReplicasEventsAreLate` failed without the fix.

**A fault of the fix.** 12,000 waiters at a lagging replica all read through a peer at one instant. On three shared cores, a bystander's read took 1.3 s and ten failed, where the longest had been 31 ms.
Their reads are now spread over 2 s. One run then had 1.05 s and four failures, so this remains a way to [fill a replica's processors](../../../docs/known-issues.md#reads-wait-over-500-ms-on-full-processors).

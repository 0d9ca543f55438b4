# A Lock call that had ended failed its own retry

**Status:** the fix below has been [replaced](displaced-call-wrote-its-key-again.md). From cluster version 5, [the retry keeps its place](overtaken-retry-is-aborted.md).

**Found by** a model-run test of clients and connectors.

**How it showed.** A call timed out at a paused replica, and was repeated at another. The retry got `session is expired` with a live lease.

**Cause.** The first call's put came after the retry's, so its withdrawal took the key for its own.

**Fix.** A Lock call whose key has gone reads that key's history. If the key was written again, and then deleted behind an older one, the call queues again.

**Failed try.** The first fix queued again whenever the lease lived. A call on a dead connection could then bring back a key that its retry had unlocked, and hold the lock for nobody (`TestALockWaiterThatIsUnlockedDoesNotQueueAgain`).

**Cost.** The waiter loses its place, and still fails if that history has been compacted. From cluster version 5 [the retry keeps its key](retried-campaign-loses-its-key.md), in a campaign too.

**Tests.** `TestALockWaiterWhoseKeyIsTakenBackIsToldSo`.

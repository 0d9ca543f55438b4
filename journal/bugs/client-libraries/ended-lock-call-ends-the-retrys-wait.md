# A Lock call that had ended failed its own retry

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** A call timed out at a paused replica, and was repeated at another. The retry got `session is expired` with a live lease.

**Cause.** The first call's put came after the retry's, so its withdrawal took the key for its own.

**Fix.** A Lock call whose key has gone queues again while its lease lives.

**Cost.** It loses its place. Deleting a waiter's key no longer ends its call. A campaign in that position still fails with `not leader`, as the manual says.

**Tests.** `TestALockWaiterWhoseKeyIsTakenBackQueuesAgain`.

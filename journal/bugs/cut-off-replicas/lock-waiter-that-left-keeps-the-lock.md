# A waiter that hung up at a cut-off replica kept its key, and later held the lock

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** After a cut of 8 s, everyone waited behind the key of a call that had ended.

**Cause.** The key was taken back by one write of at most 5 s, whose error was dropped.

**Fix.** `withdrawals` repeats it until the outcome is definite, with the server's credential if the caller's has ended.

**Cost.** Each one that is pending is charged as a waiter is. The key is still left to its lease if the replica stops first, if the put's own outcome is unknown, or if the key [has become the oldest](../client-libraries/ended-lock-call-takes-go-mutexs-lock.md).

**Tests.** `TestAWaiterThatLeftACutOffReplicaLosesItsKeyAfterwards`.

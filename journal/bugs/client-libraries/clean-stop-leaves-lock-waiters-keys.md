# A clean stop left the keys of thousands of lock waiters

**Status:** fixed.

**Found by** a model-run test of the fixes to locks.

**How it showed.** A replica with 6,000 waiters for one lock got SIGTERM. Up to 3,101 of their keys stayed, each to hold the lock for nobody.

**Cause.** Since [an earlier fix](retried-lock-waiter-keeps-its-key.md), a withdrawal needed the key just ahead, which was being withdrawn too. Each failure cost a sorted scan of the queue and another write, and the stop's time ran out.

**Fix.** A withdrawal is one write, which names no neighbour. Below cluster version 5 and in a migration, it compares the whole name instead: is any key there older?

**Test.** `TestWaitersThatLeaveTogetherTakeOneWriteEach`.

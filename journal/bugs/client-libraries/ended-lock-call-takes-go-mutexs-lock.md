# A Lock call that had ended deleted the key of a later Go Mutex

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** A call timed out at a paused replica, and its client took the lock elsewhere with `concurrency.Mutex` and the same lease. The replica resumed and deleted the key, so a second client held too.

**Cause.** An unchanged `mod_revision` was taken to mean that no later call had the key. Go's `Mutex` only reads a key that exists.

**Fix.** A key is deleted only while an older one is there, unless its lease was granted for that call alone.

**Cost.** A caller whose turn comes before its withdrawal keeps the lock until it unlocks or its lease ends. Nothing in the state tells that from a key that a `Mutex` has taken, until [cluster version 5](withdrawal-gives-go-election-two-leaders.md).

**Tests.** `TestALockCallThatEndsLeavesTheKeyOfALaterMutex`.

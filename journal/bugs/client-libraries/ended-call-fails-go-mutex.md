# Below version 5, a call that had ended failed a waiting Go Mutex

**Status:** open in part.

**Found by** a model-run test of locks in a migration, and at version 4.

**How it showed.** A Lock call timed out, and its client went on with `concurrency.Mutex` and the same lease. It was told that its live session had expired.

**Cause.** The withdrawal could not see that the Mutex had taken the key over.

**Fix and cost.** Its takeover writes the key, [as the Election's does](withdrawal-gives-go-election-two-leaders.md).

**Left.** The finder's load still failed 2 Mutexes in 2,228 calls. By reading, the ended call's put came after the Mutex's transaction.

**Test.** `TestBelowVersion5ALockCallThatEndsLeavesTheKeyOfAWaitingMutex`.

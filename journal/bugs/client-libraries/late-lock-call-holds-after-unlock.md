# A Lock call that had ended took the lock afterwards

**Status:** fixed. Before a migration's cut, the calls are [now refused](../../decisions/operations/refusals-before-the-cut.md#lock-and-campaign).

**Found by** two model-run tests of the clients.

**How it showed.** A call timed out at a replica that was cut off. Its client locked and unlocked elsewhere. The replica came back and wrote the key, which then held for nobody. A call that timed out under a slow leader kept a free lock likewise.

**Cause.** The put was sent, and sent again, for 5 s after its caller had left. A key that is the oldest was never withdrawn, since Go's `Mutex` may have taken it over.

**Fix.** Lock and Campaign first make a read round, and put only if the caller is still there.

That left a fault that begins between the round and the put's commit. No comparison can stop such a put, as a key that was locked and unlocked is like one that never was.
So each call now has an ID in [the state's list](withdrawal-gives-go-election-two-leaders.md), by which it is withdrawn even if its key is the oldest or its put had no answer. The state refuses a put that comes after its withdrawal, for the last 1,024 such calls.

**Below version 5** no safe fix is known. A Go `Mutex` that reaches etcd or an earlier release takes the oldest key over without leaving any trace. The store is then the same whether that key is held or abandoned, and deleting it can give two holders.

**Cost.** One more read round for each call.

**Tests.** `TestACallThatEndedAtACutOffReplicaTakesNoLockAfterwards`, `TestACallThatEndsWhileItsKeyIsOnItsWayHoldsNothing`, `TestACallWhoseWriteIsNotAnsweredHoldsNothing`, `TestACallThatWasWithdrawnBeforeItCameWritesNoKey`.
`TestBelowVersion5AWaiterThatLeftBeforeItsTurnHoldsNothing` is expected to fail.

# A Lock call that had ended took the lock afterwards

**Status:** open in part.

**Found by** two model-run tests of the clients.

**How it showed.** A call timed out at a replica that was cut off. Its client locked and unlocked elsewhere. The replica came back and wrote the key, which then held for nobody. A call that timed out under a slow leader kept a free lock likewise.

**Cause.** The put was sent, and sent again, for 5 s after its caller had left. A key that is the oldest is never withdrawn, since Go's `Mutex` may have taken it over.

**Fix.** Lock and Campaign first make a read round, and put only if the caller is still there.

**What is left.** A fault that begins between that round and the put's commit still has this effect. No comparison can stop such a put, as a key that was locked and unlocked is like one that never was.

**Cost.** One more read round for each call.

**Test.** `TestACallThatEndedAtACutOffReplicaTakesNoLockAfterwards`. `TestACallThatEndsWhileItsKeyIsOnItsWayHoldsNothing` is expected to fail.

# Lock calls failed beside a huge deletion

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** During a deletion of 3,000,000 keys, with no fault, waiters lost their places with `Aborted`, and new calls timed out.

**Cause.** A waiter's note that it wins waits for a job, but the leader counted that time against its [turn](dead-replica-keeps-a-waiters-key.md). And a call's put had a fixed 5 s, where other writes count anew after a job.

**Fix.** A turn does not age in a job, nor while the leader's chores are held up. The put's limit counts anew after a job.

**Not chosen.** Starting the turn's time again after each job: frequent short jobs would keep a dead waiter's key for good.

**Cost.** A dead waiter's turn lasts longer by the length of the job.

**Tests.** `TestATurnDoesNotAgeWhileAJobKeepsItFromBeingTaken` and `TestALockCallWaitsForAVeryLongJob` failed without the fix.

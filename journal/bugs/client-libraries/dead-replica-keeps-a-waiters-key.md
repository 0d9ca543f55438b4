# A waiter's key stays if its replica dies

**Status:** open.

**Found by** a model-run reading of the manual against the code.

**How it shows.** A waiter hangs up at a replica that is cut off, and that replica is killed. The key later holds for nobody, until its lease ends.

**Cause.** Only that replica's memory knows that the call has ended.

**Way that was weighed.** It has not been built. The state's list could name each call's replica, which would withdraw its calls at a start. But it cannot know then which of them had won, so that is safe only for a key whose turn has not come.

**Test.** `TestAWaiterThatLeftAReplicaWhichThenDiedHoldsNothing` is expected to fail.

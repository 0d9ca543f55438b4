# A waiter's key stayed if its replica died

**Status:** fixed from cluster version 5.

**Found by** a model-run reading of the manual against the code.

**How it showed.** A waiter hung up at a replica that was cut off, and that replica was killed. The key later held for nobody, until its lease ended.

**Cause.** Only that replica's memory knew that the call had ended.

**Fix.** A call that has to wait says so in the log, and again before it tells its client that it has won (`state/waiter.go`).
The leader deletes a key that has been the oldest for 10 s while all of its calls still wait (`upkeep/turns.go`). The log orders that against a win, a retry and a library's takeover, so no holder loses its key.

**Not chosen:** a replica withdraws its calls when it starts. It may never start, and cannot know which of them had won.

**Cost.** Two more log entries for a call that waits, of which one delays the handover. A waiter whose replica is cut off for 10 s of its turn loses its place, and [fails](displaced-call-wrote-its-key-again.md).
A replica that dies between a commit and its next step, whether that is the reply or the note that the call waits, leaves an unknown outcome, as for any write.

**Weighed again.** Release 4 promised that a waiter keeps its place, and this cost breaks that, so it is a [known issue](../../../docs/known-issues.md#a-waiter-whose-replica-is-cut-off-in-its-turn-loses-its-place).
From the majority's side, a waiter behind a cut and one that has hung up there look the same, and both leases may be renewed elsewhere. Keeping the one holds the lock for the other. Nothing was built.
`TestAWaiterKeepsItsPlaceThoughItsReplicaIsCutOffInItsTurn` is expected to fail.

**Tests.** `TestAWaiterThatLeftAReplicaWhichThenDiedHoldsNothing`, `TestAWaiterWhoseTurnLapsedInACutWritesNoKeyAgain`, `TestATurnLapsesOnlyIfEveryCallStillWaits`.

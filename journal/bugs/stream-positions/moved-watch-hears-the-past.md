# A moved watch heard an event from before its start

**Status:** fixed.

**Found by** a model-run test of the clients.

**How it showed.** In a store that had never been compacted, a Go watch from now was moved because its token had expired. It then heard the put that came before it.

**Cause.** Until it has had a response, Go's client resumes at the revision of the create, not after it. Progress mends that, and a move sent none while the file's floor was zero.

**Fix.** A move always sends progress.

**Cost.** One progress notification that was not asked for, as in any compacted store.

**Test.** `TestMovedWatchHearsNothingFromBeforeItsStart` failed without the fix. Four tests of lost rights now expect that progress, at the revision before the forbidden event: `TestEnablingAuthEndsAnonymousStreams`, `TestEnrollingDuringASwapHoldsNobodyUp`,
`TestLostPermissionEndsTheStreamBeforeTheNextEvent` and `TestWatcherFollowsItsPermissionToAnotherRole`. The client of `TestPauseMovesNobodyButBeingCutOffDoes` reads it, within the same time limit, and so do those of `TestCutOffReplicaSendsStreamsAway` and `TestLosingTheLeaderEndsNoWatchAndFailsNoCallForNoLeader`.

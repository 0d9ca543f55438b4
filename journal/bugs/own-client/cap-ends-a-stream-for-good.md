# One watcher over a cap ended its stream with `PermissionDenied`

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** After a move, a caller outside Go lost all six watchers.

**Cause.** Every refusal of a resumed watcher was taken for a lost right.

**Fix.** Any other refusal ends the stream with `Unavailable`.

**Cost, and what lost.** Cancelling only that watcher lost, since the clients for Go and Python pass over that in silence.

**Test.** `TestAWatcherThatIsRefusedAfterAMoveEndsItsStreamForGoodOnlyIfItsRightIsGone` failed without the fix.

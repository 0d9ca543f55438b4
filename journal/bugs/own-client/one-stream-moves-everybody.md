# One caller's lost right moved the whole proxy

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** It left a sound replica after 6 of 6 revocations.

**Cause.** A replica ends a stream with one error, whether to move it or because a right has gone.

**Fix.** The stream is opened there again. Only if the replica takes all its watchers back, or ends it again, does that count against it.

**Cost, and what lost.** One more round of creates before a move. A new error lost, since release 6 would not send it.

**Test.** `TestOneCallersLostRightMovesNobody` failed without the fix.

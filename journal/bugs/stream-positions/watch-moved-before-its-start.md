# A watch that was moved before its replica reached its start heard an earlier event

**Status:** fixed.

**Found by** a model-run test of the clients.

**How it showed.** A replica was fetching a file, and could not borrow a revision of 36 MB. A client put a key through it, and Go's client then watched that key from now.
The stream was moved, and the watch heard that put, in 3 runs of 3. Without the large revision it did not, in 3 of 3.

**Cause.** Until it has had a response, Go's client resumes at the revision of the create, not after it. The progress that mends that was sent only once the replica's events had reached the watch's start.

**Fix.** Before a move, a watch from now is told at least the revision after which it began. It is owed nothing up to there.

**Cost.** None. After a crash there is no progress, and Go's client still resumes at the create's revision, by its own choice.

**Test.** `TestWatchThatIsMovedBeforeItsReplicaReachesItsStartHearsNothingEarlier` failed without the fix.

A model-run test of the fix confirmed that its test fails without it, and ran it on two busy cores.

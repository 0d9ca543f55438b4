# `Mirror.Close` could leave its file behind

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** It showed in 2 to 3% of rounds under writes.

**Cause.** The last save could come before the last change.

**Fix.** It waits for the follower to end.

**Cost, and what lost.** None.

**Test.** `TestAClosedMirrorsFileHasAllThatTheMirrorHas` failed without the fix.

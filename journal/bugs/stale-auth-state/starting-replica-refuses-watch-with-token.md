# A replica that had just started refused a watch that had a token

**Status:** fixed.

**Found by** a model-run test of the clients.

**How it showed.** With authentication on, a replica that had not caught up ended a new watch with `Unavailable`. Clients other than Go's should be kept waiting, since Python's gives up.

**Cause.** The check of every call refuses a token whose age is not yet known, before the watch's handler can wait.

**Fix.** The check lets such a watch through, and its handler waits until the token's age is known. The token counts as used only after that, so waiting revives none.

**Cost.** None.

**Test.** `TestStartingReplicaKeepsAWatchWithATokenWaiting` failed without the fix. It now also requires that the watch is created once the other voters are back.

A model-run test of the fix confirmed that its test fails without it, and ran it on two busy cores.

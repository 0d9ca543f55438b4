# A replica that has just started refuses a watch that has a token

**Found by** a model-run test of the clients. **It is open, and no fix has been tried.**

**How it shows.** With authentication on, a replica that has not caught up ends a new watch with `Unavailable`. Clients other than Go's should be kept waiting, since Python's gives up.

**Cause,** by reading. The check of every call refuses a token whose age is not yet known, before the watch's handler can wait.

**Test.** `TestStartingReplicaKeepsAWatchWithATokenWaiting` is expected to fail.

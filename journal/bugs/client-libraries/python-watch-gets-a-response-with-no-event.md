# python-etcd3 took unasked progress for a change of its key

**Status:** fixed.

**Found by** a model-run test of clients on release 6. In an outage of 5 s, `watch_once_response` returned a response with no event, and `watch_once` raised `IndexError`.

**Cause.** Every stream that was moved got progress first. That was harmless while only Go's client was moved, and release 6 began to move all.

**Fix.** Progress goes only to a watcher that asked, or to a client that resumes. The field `moved` is gone.

**A first try** also left out other programs in Go. That would have undone [an earlier fix](go-client-with-own-interceptor-is-not-moved.md), since Go's client with its own interceptor looks like a raw stream. So those still get progress when a replica is cut off.

**Tests:** `TestACutOffReplicaEndsEveryClientsStream`, which had required the unasked response and now forbids it. Its old check is in `TestACutOffReplicaTellsAClientThatResumesWhere`.

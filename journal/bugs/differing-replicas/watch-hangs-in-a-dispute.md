# A new watch hung in a dispute, and an open one was told of a stop

**Status:** fixed.

**Found by** a model-run test of the fix for [audits with no verdict](undecided-audit-goes-on-serving.md). It was never released.

**How it showed.** At a voter in dispute, a new watch of a client other than Go's got no answer in 60 s. An open one ended with "server stopped".
A keep-alive was reported to hang too. On a plain stream it was refused, after the usual retries.

**Cause.** A replica in dispute is not ready, and such watches wait for a replica that is starting. Ending the open ones used the code for a stop.

**Fix.** Calls on keys, watches, leases and users are refused before they are read, with "this replica's state is in dispute". Open watches of such clients end with that too.

**Cost.** Clients that give up a refused watch must open it again. etcd's Go client retries by itself, so its caller still sees a wait.

**Test.** `TestWatchesAndKeepAlivesAreToldOfADispute` (lab/scenarios). It failed without the fix.

# Behind the proxy, Node's client heard events twice

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** After two reconnections, one to a replica that lagged, it heard 1 2 3 1 2 3 4.

**Cause.** It resumes after every header. A replica guards such clients with a read round, but not Go's, as which the proxy marks every stream.

**Fix.** If a first confirmation is from before its watcher's start, and the caller is not Go's client, the client makes a linearizable read and raises the header.

**Cost, and what lost.** That read. Raising the header with no read lost, since a watch from the future would then name a revision that does not exist.

**Test.** `TestAConfirmationSetsNoCallerBack` failed without the fix.

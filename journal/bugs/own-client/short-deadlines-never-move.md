# A client with short deadlines never left a failed replica

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** 24 of 24 reads of 150 ms failed at a paused replica, and 24 of 24 writes of 450 ms at one that was cut off.

**Cause.** A call that ended by its deadline left no trace.

**Fix.** A link is probed if nothing has come since a request, even one that has ended. A write or a read of one key whose caller gives up after 100 ms counts as a failure, unless the link has proved itself meanwhile.

**Cost, and what lost.** A cluster that is slower than its callers' deadlines makes them move, at the pace of the back-off.

**Test.** `TestShortDeadlinesLeaveAFailedReplicaToo` failed without the fix.

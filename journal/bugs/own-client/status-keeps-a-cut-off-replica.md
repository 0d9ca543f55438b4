# Status calls kept the proxy at a replica that was cut off

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** 139 of 200 writes failed.

**Cause.** Any answer counted as proof that the replica worked.

**Fix.** Only a write, a linearizable read or a renewal does.

**Cost, and what lost.** None.

**Test.** `TestAnswersThatNeedNoMajorityKeepNobodyAtACutOffReplica` failed without the fix.

# After a restore, a program's next restart lost its registration

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** It took a new lease, and waited for its own old one to expire.

**Cause.** The file named the old cluster, and was written only at the grant.

**Fix.** The file is written again once the keys are seen on the lease in a new cluster. A lease from another cluster is taken up if the keys are on it. The file's format is unchanged.

**Cost, and what lost.** None.

**Test.** `TestARestartAfterARestoreKeepsTheLease` failed without the fix.

# After a move, requests for progress hung until somebody wrote

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** `Mirror.Sync` did not return on a quiet store.

**Cause.** The client resumed after the newest revision, and a replica reports no progress for a watcher that begins in the future.

**Fix.** If a caller waits for progress after a move, the newest watchers are created again from one revision earlier.

**Cost, and what lost.** That create. Changing the replica lost, since release 6 and etcd would still hang.

**Test.** `TestAMirrorSyncsAfterAMoveThoughNobodyWrites` failed without the fix.

# The client could not send over 2 MiB

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** A put of 3 MiB failed, though the replica allowed 10.

**Cause.** etcd's default limit was left in place.

**Fix.** The limit is the replica's.

**Cost, and what lost.** None.

**Test.** `TestAWriteMayBeAsLargeAsTheReplicasAllow` failed without the fix.

# A comparison of the keys blocked logins, and so cost every lease

**Status:** fixed from cluster version 5.

**Found by** a model-run test of the operator's tools.

**How it showed.** All voters restarted before the cut. Ten of ten Go clients with a password lost their leases of 10 s in a comparison of 11 s. That comparison came with [an earlier fix](restore-with-the-same-last-changes.md).

**Cause.** A login was a linearizable read, and that waits for etcd's keys. Go's client logs in before it reopens a stream.

**Fix.** A login needs only the users. The leader already said whether it has all of etcd's passwords, and now gives the index at which it does. A replica that has applied that index judges the login from its file.

**What is left.** Below cluster version 5 nobody asks the leader, so logins still wait. `TestBelowVersion5ALoginDoesNotWaitForTheCopyOfKeys` is expected to fail.

**Test.** `TestALoginAndItsKeepAliveDoNotWaitForTheCopyOfKeys` (lab/migrationtest). The tester's script lost 0 of 10.

# A comparison of the keys blocked logins, and so cost every lease

**Status:** fixed. What remained went with [the clusters below version 5](../../decisions/operations/serve-from-version-5.md).

**Found by** a model-run test of the operator's tools.

**How it showed.** All voters restarted before the cut. Ten of ten Go clients with a password lost their leases of 10 s in a comparison of 11 s. That comparison came with [an earlier fix](restore-with-the-same-last-changes.md).

**Cause.** A login was a linearizable read, and that waits for etcd's keys. Go's client logs in before it reopens a stream.

**Fix.** A login needs only the users. The leader already said whether it has all of etcd's passwords, and now gives the index at which it does. A replica that has applied that index judges the login from its file.

At first nobody asked below cluster version 5, since a leader of f7ed10af would take the question for a request to etcd. It now has a peer call of its own, `CallEtcdLogin`, which that release refuses as unknown.
A voter that is so refused polls the others for what is committed, and judges from its file once it has that.

**What is left.** A replica of f7ed10af makes a login wait for a read index, and its peers cannot tell that question from a read's, which must wait for etcd's keys.
An upgraded read replica that reaches the leader through that release, or a voter that lags under such a leader, has only that same question to learn that its passwords are current. To go by its file alone would accept a password that has been changed.
`TestAtAReplicaOfTheFourthReleaseALoginDoesNotWaitForTheCopyOfKeys` is expected to fail.

**Tests.** `TestALoginAndItsKeepAliveDoNotWaitForTheCopyOfKeys` (lab/migrationtest). The tester's script lost 0 of 10.
`TestBelowVersion5ALoginDoesNotWaitForTheCopyOfKeys` and `TestUnderALeaderOfTheFourthReleaseALoginDoesNotWaitForTheCopyOfKeys` failed without the second fix.

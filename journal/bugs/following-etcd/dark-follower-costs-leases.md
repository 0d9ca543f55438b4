# A follower of etcd that went dark cost the fleet its short leases

**Status:** replaced by [sending to every member](../../decisions/operations/keep-alives-before-the-cut.md).

**Found by** a model-run test of the clients.

**How it showed.** Before the cut, the follower of etcd that Swapline was using lost its links. Every keep-alive waited for about 4.5 s, and Go's clients gave up leases of 3 and 5 s.

**Cause.** A batch of keep-alives stayed with its member until its caller's deadline.

**Fix.** If the member sends nothing for 300 ms while another answers, the batch and all later calls go to the next (`migrate/etcd/renew.go`).
In 40 tries a keep-alive then took 0.31 to 0.37 s. The finder's script kept all 60 leases in its one run.

**Cost.** A member that is only starved for that long is left too. Reads and writes that are under way at a dark member still wait for their own limits.

**Test.** `TestAKeepAliveDoesNotWaitForAFollowerOfEtcdThatHasGoneDark`. Its first form paused only one follower, and passed without the fix.

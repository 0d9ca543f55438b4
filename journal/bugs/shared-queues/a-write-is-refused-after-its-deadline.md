# A write waited in three queues in turn, and was refused too late

**Status:** fixed.

**Found by** a model-run benchmark far past the load that the cluster could carry.

**How it showed.** Writes were refused after 4 s or more. A client that allows 5 s could give up first, and so not learn that its write had no effect.

**Cause.** The gate for floods allowed 5 s, the throttle's line 1 s, and the leader's window 3 s, each from its own start. The gate also looked at its deadline only when a write came or ended.

**Fix.** [One queue](../../decisions/load/one-queue-for-writes.md) replaces the first two, and looks every 2 ms. The time that a write has waited there counts against the leader's 3 s.
It travels in four spare bits of the call's header, in steps of 200 ms. Writes with different waits leave in different calls, so a flood's old writes get no other user's refused early.

**Cost.** A flood whose writes would have had their turn between 3 and 5 s is now refused. A leader of release 5 or 6 ignores the bits, and allows its own 3 s.

**Tests.** `TestAWriteThatWaitsAtTheGateIsRefusedInTime`, which was expected to fail, and `TestAWriteHasOneDeadlineForItsTurnAndTheLeadersRoom`.

# A slow sync cost leases while a member was down

**Status:** open in part. See the [known issue](../../../docs/known-issues.md#a-crash-on-slow-disks-costs-short-leases).

**Found by** a model-run comparison of the manual with the earlier releases' promises: it asked for a TTL of five syncs, where they had promised three.

**How it showed.** In the simulator, with one voter of three down and syncs of 1.5 s, a keep-alive took 4.7 s.

**Cause.** A renewal without the log needed every member, since any of them may lead next.

**Fix.** The leader commits an [excuse](../../decisions/leases/renewals-without-every-member.md) for a member that is gone, and then renews without it. That page has the argument, the options and the cost.

**Left.** A voter that crashes while the disks are already slow has no excuse yet. Keep-alives wait for that entry, and for an election too if it led.

**Tests.** `TestKeepAlivesWaitForNoSyncWhileAMemberIsDown` failed without the fix. `TestKeepAlivesWaitForNoSyncWhenTheLeaderDiesOnSlowDisks` is expected to fail.

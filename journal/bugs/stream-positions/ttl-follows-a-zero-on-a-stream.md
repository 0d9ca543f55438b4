# A stream gave a TTL for a lease that it had called gone

**Status:** fixed.

**Found by** a model-run test of [the fix for huge revocations](../long-commands/huge-revocation-holds-up-ordered-stream.md).

**How it showed.** A client sent keep-alives for one lease without waiting for their answers, while the lease was revoked and the leader paused. A replica of the second release answered 0, and then 600,
within six revocations in each of three runs. Both keep-alives had been sent before anyone knew of the end.

**Cause.** Batches of keep-alives overlap on their way to the leader. So the later one can enter the log before the revocation, and the earlier one after it.

**Fix.** A stream notes when it sent a 0, and renews again any keep-alive from before then that has a TTL. That guard came with the other fix, but by reading it missed a 0 that is sent to etcd's Go client
for a lease that was set aside. Every 0 is now noted where it is sent. A replica of an earlier release keeps the fault until it is upgraded.

**Test.** `TestStreamGivesNoTTLForALeaseThatItHasCalledGone` failed three runs of three without the guard. No run on real processes has shown the case of a lease that was set aside.
`TestNoTTLFollowsTheZeroOfALeaseThatWasSetAside` (api) stages that order on one stream. It gave 0 and then 600 in three runs of three with only the earlier guard.

A model-run test of the fix sent keep-alives without waiting, through the end of 21 large leases and 98 pauses or kills of the leader. None of 63,145 answers revived a lease.
The test above passed its one run with only the last change undone, so no test holds the case of a lease that was set aside.

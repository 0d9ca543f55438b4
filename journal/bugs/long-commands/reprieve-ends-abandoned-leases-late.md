# The reprieve after a long write ends abandoned leases late

**Status:** replaced by [the lease clock](../../decisions/leases/lease-clock.md).

**Found by** a model's reading of [the reprieve](lease-expires-as-the-write-that-held-its-holder-ends.md) beside the second release's promises.

**How it showed.** Leases age at a tenth in a long write, and end within 0.7 s of their TTL. So a lease of 3 s that nobody renews should end within 0.7 s of a write of 60 s.
In a unit test it was still there.

**Cause.** The leader cannot tell an abandoned lease from one whose holder waits for the write, so it excuses both.

**Failed attempts.** With no reprieve, the lease ended in time. But `TestLeaseHasAfterALongWriteWhatItHadBefore` failed: a holder that had waited lost its lease.
With a reprieve of 500 ms, that holder lost its lease and the abandoned one was still late.

**Not built.** A reprieve only with authentication on would miss a holder that waits for an earlier answer on its stream.

**Still open.** A lease that ends late delays the next holder, and one that ends early loses keys. So the reprieve stays.

**Test.** `TestAbandonedLeaseThatRanOutInALongWriteEndsWithIt` (lease) is expected to fail.

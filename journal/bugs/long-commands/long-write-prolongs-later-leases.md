# A long write prolonged leases that were granted after it

**Status:** replaced by [the lease clock](../../decisions/leases/lease-clock.md).

**Found by** a model-run test of [the fix that excuses a long write](lease-expires-as-the-write-that-held-its-holder-ends.md), which caused it. No release has it.

**How it showed.** On three voters, a lease of 2 s that was granted 15 s after a write of 10 s ended after 3.62 s. Before the write, one ended after 2.62 s. The promise is 2.5 to 2.7 s.

**Cause.** The excuse was one offset for all leases, whether or not they had run through the write. Its 5 s are on the lease clock, which nobody reads while there is no lease, so it could wait any time for the next one.

The single offset had a second fault, seen only in a unit test. A write was not excused while a longer one's excuse lasted, and lost its own if it ended before that one lapsed.

**Fix.** Each timer knows when it started, and is excused the longest recent write that it has run through. After a write of 14 s, the same lease then ended after 2.63 s.

**Cost.** 8 bytes for each timer. Each check passes over the leases that are being excused.

**Tests.** `TestLongWriteProlongsNoLeaseThatIsGrantedOrRenewedAfterIt` and `TestLongWriteIsExcusedThoughALongerOneCameBeforeIt` (lease) failed without the fix.

# A run of long writes put every expiry off

**Status:** fixed.

**Found by** a model-run test of leases. It is older than [the excuse for a long write](lease-expires-as-the-write-that-held-its-holder-ends.md).

**How it showed.** Three clients sent long transactions to three voters, one after another. Abandoned leases then ended in clumps, whatever their TTLs. One run each:

| Build | Each write | TTL 2 s | 4 s | 6 s | 8 s |
|---|---|---|---|---|---|
| Before the excuse | 1.0 s | 15.0 s | 20.2 s | 36.1 s | 36.1 s |
| With it | 0.5 s | 26.7 s | 26.7 s | 26.7 s | 26.7 s |
| With this fix too | 0.8 s | 8.6 s | 14.6 s | 20.0 s | 25.5 s |

**Cause.** Before it proposes an expiry, the leader waits to apply what was committed when the lease fell due. It forgot that index whenever the applier was stuck, and took a new one at the next check.
With writes of over 400 ms, the new one was always stuck too. So a lease ended only if a check, one in 200 ms, happened to fall between two writes.

**Fix.** The index stands while the applier is stuck. The expiry is proposed at the first check after that write, and takes its turn with the others. A renewal that gets into the log first still voids it.

**Test.** `TestAbandonedLeaseEndsInLongWritesWithNoGap` (lease) failed without the fix.

A model-run test of the fix renewed leases of 2 s at three voters, some of them late, through 96 s of long writes and three moves of the leader. In 715 renewals, no lease that was renewed in time was lost, and none was seen to end early.

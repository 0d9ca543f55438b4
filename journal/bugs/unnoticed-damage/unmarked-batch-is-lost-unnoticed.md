# A disk could lose the last 250 ms of acknowledged writes unnoticed

**Status:** open.

**Found by** a model-run reading of the promises' history. disk-5 had been narrowed to allow it.

**How it showed.** A voter lost power just after a write, and its disk dropped the synced batch. The voter started as if that batch had been torn.
Several such disks, or one and `swapline resume`, would lose the write. 9055fe2 noticed.

**Cause.** To [save a sync](../../decisions/storage/one-sync.md), the mark that says a batch is whole was synced up to 250 ms after the acknowledgement.

**A try that was undone.** 9432d7f3 synced every batch's mark before the acknowledgement. That found the loss, and [cost a write about 1 ms](../../measurements/cost-of-the-fixes-since-f7ed10af.md).
But it lost leases, since a keep-alive then waits for up to four syncs. With syncs of 850 ms, clients gave up 6 of 9 leases of 5 s, where f7ed10af kept all.
Side by side, `TestManyShortLeasesOutlastAJobOnAStarvedLeader` failed 5 of 12 runs with it, and 1 of 12 without.

**Left to try.** Sync a batch's mark on a goroutine of its own, beside the next batch. Or let a batch of only keep-alives and steps go unmarked.

**Test.** `TestDiskThatLosesItsLastBatchInAPowerCutIsSetAside` is expected to fail.

# A disk could lose the last 250 ms of acknowledged writes unnoticed

**Status:** fixed.

**Found by** a model-run reading of the promises' history. disk-5 had been narrowed to allow it.

**How it showed.** A voter lost power just after a write, and its disk dropped the synced batch. The voter started as if that batch had been torn.
Several such disks, or one and `swapline resume`, would lose the write. 9055fe2 noticed.

**Cause.** To [save a sync](../../decisions/storage/one-sync.md), the mark that says a batch is whole was synced up to 250 ms after the acknowledgement.

**A try that was undone.** 9432d7f3 synced every batch's mark before the acknowledgement. That found the loss, and [cost a write about 1 ms](../../measurements/cost-of-the-fixes-since-f7ed10af.md).
But it lost leases, since a keep-alive then waits for up to four syncs. With syncs of 850 ms, clients gave up 6 of 9 leases of 5 s, where f7ed10af kept all.
Side by side, `TestManyShortLeasesOutlastAJobOnAStarvedLeader` failed 5 of 12 runs with it, and 1 of 12 without.

**Fix.** A goroutine of its own syncs the mark beside the next batch, and only the acknowledgement waits for it (`raftnode/marker.go`). A hung mark counts as a stalled log.
A batch with only keep-alives, extensions of tokens and steps before a job's last holds no write. It is acknowledged at once and marked within 250 ms, where the rule on proving a disk covers its loss.

**Cost.** A write waits for two syncs again, which was not measured anew. A keep-alive behind a write waits for up to three, as it could before.

| Runs on a shared machine | Before | After |
|---|---|---|
| `TestManyShortLeasesOutlastAJobOnAStarvedLeader` fails, alone on three cores | 2 of 11 | 2 of 11 |
| The same, with both builds on those cores at once | 5 of 6 | 4 of 6 |
| Leases of 5 s given up with syncs of 850 ms | | 0 of 9, twice |

**Wrong turns.** Marking every batch at once failed that test in 2 of 6 runs, against 0 of 6. The later runs suggest that this was chance.
A `sync.Mutex` around the mark's sync stopped the simulator's clock. `TestFullDisk` waited in vain if the disk filled between a batch and its mark: 4 of 10 runs on full cores, against 0 of 40 before. It now lets that mark through, and passed 45 of 45.

**A second try at every batch,** with the mark beside the next sync, lost leases again. Nine Go clients kept leases of 5 s, with no writes and syncs of 1.2 s, once each. They gave up 3 with it, and none without. With 850 ms both kept all.
No other way exists. After one sync, a disk that lost the batch equals one whose power failed just before that sync, and disk-11 forbids giving that one up. So the mark must be a second sync ahead of the answer, and with the batch under way that is a keep-alive's third.
The exception stays: such a batch holds no write, and the rule on proving a disk covers its loss.

**Left.** `TestSlowSyncsOfTheLogAndItsMarkEndNoLiveLease` still lost a lease in 4 of 8 runs. A keep-alive is applied after the writes before it, so it cannot pass their mark.
By reasoning, giving writes batches of their own would not help: a keep-alive then waits for three batches.
Leases are now [renewed without the log](../../decisions/leases/direct-renewals.md) on such disks.

**A try that failed: keep-alives first.** The leader held proposals during a slow sync, and then proposed the keep-alives first. Voters acknowledged that part before the mark.
In each run, 12 Go clients kept leases of 8 s beside three writers for 40 or 50 s, with syncs of 2.3 s.

| Build | Leases given up |
|---|---|
| f7ed10af | 85 of 120 |
| Without the change | 68 of 168 |
| Holding once the voters report slow syncs | 10 of 24 |
| The same, and marking every batch at once | 30 of 84 |
| Holding once the leader's own sync has taken 50 ms, and marking at once | 25 of 48 |
| Only marking at once | 35 of 84 |

Without the change, every loss that was timed came in the first 10 s, probably before the voters' reports could help. Holding sooner moved the losses later, and made writes slower.
The likely reason is that the voters' batches do not begin together, so a follower takes the write in a later sync. None of it was kept.
Under this load f7ed10af is no better. With syncs of 1.7 s it gave up none of 72, against 2 of 72, and with 1.9 s, 2 of 36 against 1.

**Tests.** `TestDiskThatLosesItsLastBatchInAPowerCutIsSetAside` (lab/crashtest), `TestAWriteWaitsForItsMarkAndAKeepAliveOnlyForThoseBeforeIt` (raftnode).

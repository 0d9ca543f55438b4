# A disk could lose the last 250 ms of acknowledged writes unnoticed

**Status:** fixed.

**Found by** a model-run reading of the promises' history. disk-5 had been narrowed to allow it.

**How it showed.** A voter lost power just after a write, and its disk dropped the synced batch. The voter started as if that batch had been torn.
Several such disks, or one and `swapline resume`, would lose the write. 9055fe2 noticed.

**Cause.** To [save a sync](../../decisions/storage/one-sync.md), the mark that says a batch is whole was synced up to 250 ms after the acknowledgement.

**Fix.** Every batch's mark is synced before it is acknowledged. The timer, and the rules for when one sync would do, are gone. Voters still tell their peers of a timed wait, since f7ed10af goes by that.

**Cost.** A second sync in each batch. See [what the fixes cost](../../measurements/cost-of-the-fixes-since-f7ed10af.md).

**Test.** `TestDiskThatLosesItsLastBatchInAPowerCutIsSetAside` replaces `TestWriteSurvivesTheLossOfAnUnmarkedBatch`, whose stalled mark would now stall the write. It asks for the same, and also that the voter finds the loss alone.
`TestOneSyncIsEnoughOnlyWhereADiskMustBeProven` went with the rule that it tested.

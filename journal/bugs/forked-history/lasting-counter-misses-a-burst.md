# The lasting counter missed the end of a burst, so a rollback passed

**Status:** fixed.

**Found by** a model-run review of the design, and then shown by a model-run test on a loop device.

**How it showed.** A sole voter took two writes within a second, and then none. After a power cut 30 s later and a rollback to between the two, it answered with the older value.

**Cause.** The copy on the root disk was synced only when a later write came, and that in `--counter-dir` only at a stop. Reading the code showed three more gaps: a failed save dropped its value, a new file's directory was never synced,
and a counter that could not be read passed for none, and was then overwritten. So did the note that tells an unmounted volume from a first start.

**Fix.** One goroutine syncs either copy at most 500 ms after the last sync, whenever it has been written, and at a stop. After a failure the record is written again, since Linux takes such a page for clean.
A voter that cannot read a counter exits, and names the file. One that can be read but not written still exposes a disk.

**Cost.** Up to two syncs a second on that device. No acknowledgement waits for them.

**Tests.** `TestTheEndOfABurstIsDurableWithinASecondAndAtAStop`, `TestAFailedSaveOrSyncIsMadeUpForWithNoFurtherWrite`, `TestACounterThatCannotBeReadDoesNotPassForNone` (counterfile).

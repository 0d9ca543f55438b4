# A value of 70 MiB stopped the copy without a reason, and the status invited clients

**Status:** fixed.

**Found by** a model-run test of the migration.

**How it showed.** The copy stood still with `request timed out`, while `migrate status` said that clients could move over.

**Cause.** The entry was larger than a frame between replicas. The status looked only at the phase.

**Fix.** Such a value is refused as a long key is, with the way out. The status invites clients only if the copy is not behind with a trouble, and says when a cut is under way.

**Test.** `TestAValueThatNoEntryCanHoldStopsTheCopyWithItsReason` (lab/migrationtest), which also follows the advice.

That test then failed in a full run: the status knew etcd's revision only from polls, and so said `0 behind`. The watch now reports it too.

# A read replica that missed a dispute served while it fetched a file

**Status:** fixed.

**Found by** a model-run test of the fix for [read replicas that were away](read-replica-misses-a-dispute.md). **Fixed.**

**How it showed.** A read replica with the wrong value was cut off for a whole dispute, and fell behind the trimmed log. Back on a slow link, it gave that value to serializable reads during the transfer.

**Cause.** It ignored news of a settled dispute while it fetched a file, or waited for a donor. But the old file answers serializable reads whenever no peer does so in time.

**Fix.** Every answer in a search for an upstream now counts, unless the replica has no file yet. The new file ends the dispute, as before.

**Cost.** Such a replica refuses clients until its file has come, where peers could answer for it. That needs a dispute that it has not come through.

**Test.** `TestReadReplicaThatWasCutOffForADisputeAnswersNothingWhileItFetchesAFile` (lab/scenarios) failed without the fix.

A model-run test of the fix read it and took it out, and the scenario then failed. It found no fault.

# An added voter that was rolled back to its empty disk voted under its old ID

**Status:** fixed.

**Found by** a model-run test on real processes.

**How it showed.** A machine's snapshot was taken before it had joined. It later helped to save a write, and was rolled back. It was admitted under its old ID, as proven, and elected a voter that lacked the write. The store forked.

**Cause.** A leader repeats its consent to a disk ID that it knows, in case its answer was lost. An empty disk kept its ID from run to run, so a rolled-back one looked the same.

**Fix.** A disk draws a new ID before the first application of each run. Only that run can then have missed an answer, and any later one has the member's ID replaced. A read replica that takes a place already applied under the ID of one run.

**The option that lost.** The leader could repeat its consent only to a learner. But a learner's acknowledgements count once it is promoted, and a late copy of an application would have replaced a sound voter.

**Cost.** One more sync in a rejoin. A new member that crashes between the consent and its note of that must be reachable at its peer URL, as for any replacement.

**Test.** `TestAnAddedVoterThatIsRolledBackToItsEmptyDiskGetsAnotherID` (lab/sim).

# A time in an archive's gap restored the state from before the gap

**Status:** fixed.

**Found by** a model-run test of the operator's tools. After the archiving replica had hung for 20 s, a gap of 21 s showed as 6 ms, and a restore into it succeeded.

**Cause.** A file of changes was named for when it was closed, and a plan took that for how far it was complete.

**Fix.** The name has the last time at which the cluster confirmed that the replica was current, or that of a point within 3 s of it.
The last point alone would not do: a replica that wakes first applies what was in its socket, and notes that with the present time.

**Test.** `TestAFileIsNotDatedPastWhatItIsKnownToHold`.

**What is left.** Files that the fourth release wrote keep their names.

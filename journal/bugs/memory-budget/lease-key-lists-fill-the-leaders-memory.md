# A lease's keys filled the leader's memory

**Status:** fixed.

**Found by** a model-run test under heavy load.

**How it showed.** Many such calls took a replica to about 3 GB.

**Cause.** The leader read them with no claim.

**Fix.** The leader gives only the time. The keys are an ordinary read, which costs one more round.

**Test.** `TestALeasesKeysAreReadWhereTheyAreAskedFor` failed without the fix. The script that showed the bug passes.

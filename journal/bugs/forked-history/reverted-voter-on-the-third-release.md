# A reverted voter that still runs the third release loses a write

**Status:** replaced by [serving only from version 5](../../decisions/operations/serve-from-version-5.md): this build no longer runs beside that release.

**Found by** reading, with [the rule on proving a disk](../../decisions/membership/proving-a-disk.md).

**How it shows.** A voter on 9055fe2 saves a write, is reverted, and makes a majority with voters that never had the write. The others are down.

**Cause.** That release keeps no counter off the volume, and elects with any majority.

**Why no fix is possible.** If the whole majority runs that release, as in the test, none of this build's code runs. Otherwise, take voters A on this build, and B and C. A is down for a while, and returns when C is down.

1. Meanwhile B was killed and restarted, and nothing was written. A and B must go on, by write-4 and upgrade-1.
2. Meanwhile B saved a write with C, and was reverted to its disk of the first run.

A has the same disk and counter in both runs, and B has the same disk, which is all that it reads. So they exchange the same messages, and a rule that waits in the second run waits in the first.
A could note that B has restarted, by its boot, but B has in both. To count a restart as a reboot [was tried, and was itself a bug](restart-counts-as-a-reboot-at-version-3.md).

**Test.** `TestRevertedVoterThatStillRunsTheThirdReleaseLosesNoWrite` (lab/scenarios) is expected to fail.

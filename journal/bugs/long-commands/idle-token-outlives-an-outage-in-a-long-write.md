# An idle token outlived an outage that fell in a long write

**Status:** replaced by [jobs](../../decisions/writes/jobs.md) and [their steps](../../decisions/writes/proposing-steps.md), from cluster version 4.

**Found by** a model-run test of [the fix](restart-in-long-write-refuses-tokens.md) that caused it. No release has the bug.

**How it showed.** Two of three voters were stopped for two token TTLs in a long write. Back again, they accepted a token that had been idle throughout, in 3 runs of 3.

**Cause.** A restarted voter takes the time for which its peers have been at the write off the outage. The survivor cannot publish a long write without a majority, so its time at the write included the outage.

**Fix.** A replica's applier is not timed while the replica is out of touch.

**Cost.** An election in a long write counts as an outage of that length.

**Test.** `TestIdleTokenEndsWhileAMajorityIsStoppedInALongWrite` (lab/scenarios) failed without the fix.

**Beside the second release.** Such a survivor reports the whole time. A model-run test of the fix showed that on real processes: in one of the two runs whose write lasted over 20 s,
a returned voter accepted the idle token as the write ended. Below cluster version 3 a write now excuses no time, as in that release, and two more runs refused the token.
The cost is that, during an upgrade, a voter that restarts in a write about as long as the token TTL refuses tokens until it ends.
`TestALongWriteExcusesNoTimeBeforeTheThirdVersion` (token) failed without that.

A second, model-run check read that change, and saw its test fail without it and pass 25 times with it.

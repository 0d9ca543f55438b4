# A voter on a degraded link had writers slowed again and again

**Status:** fixed. No release had it.

**Found by** a model-run test of the [slowdown for a voter that cannot gain](../../decisions/swap/slowing-writers-for-a-voter.md), on real processes.

**How it showed.** Three voters took a steady 15 MB/s, a tenth of what they could. One follower's link dropped to 100 Mbit/s. Writers were slowed three times a minute, and about 5,000 of 105,000 writes were refused. Before the slowdown existed, none was.

**Cause.** Any member that needed old entries counted as returning. This one was too slow for the load, so it was behind again as soon as it was level. Only the allowance bounded that.

**Fix.** A member counts only if it was absent within the 10 s before: unheard, fetching a file, or acknowledging nothing for a second. So writers are slowed once for each absence. Half a second was tried first, and the slow link itself then passed for one.

**Test.** `TestWritersDoNotWaitForAVoterThatFellBehindWithoutBeingAway` failed without the fix. The case on processes then had no write refused.

**Cost.** A voter that falls behind in a shorter pause, and cannot gain, needs one swap before writers are slowed. A degraded one still has them slowed once after each swap or election.

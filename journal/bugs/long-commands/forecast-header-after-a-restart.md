# After a restart in a long write, a keep-alive's header is below what its replica had shown

**Status:** replaced by [jobs](../../decisions/writes/jobs.md) and [their steps](../../decisions/writes/proposing-steps.md), from cluster version 4.

**Found by** a model-run check of recorded requests.

**How it showed.** A follower finished a long write before its leader, answered a read at revision 804, and was restarted. It then renewed a lease with 803 in the header. No key or lease was wrong.
A script that slowed the leader got 4 such replies in 11 tries, and none in 11 without the restart.

**Cause.** The restart forgets what was shown. The leader forecasts the answer from a file that lacks the write, and cannot know the revision that it will make.

**A failed attempt.** A replica that had not caught up took a linearizable read before it answered, and used that revision. The header was then right in 3 runs of 3, but renewals waited for reads:

| First renewal after the restart, two runs each | Without | With |
|---|---|---|
| The replica is the only one that had finished the write | 0.44 and 0.46 s | 5.8 and 6.0 s |
| It has no link to the leader | 0.17 s | None in 10 s |

That loses short leases, which is worse, so it was not kept.

**Not built.** Answering anyway after one refused read would leave the fault in the first of those cases, and add a wait to every round of renewals in the second.
Sending the revision when the barrier is lifted would not cover the short writes that the follower has shown after the long one. Saving the present before each reply would put a sync in every read.

**Test.** `TestKeepAliveAfterARestartInALongWriteIsNotBelowWhatItsReplicaHadShown` is expected to fail, and did in 3 runs of 3.

**Closed** from cluster version 4, by [proposing steps](../../decisions/writes/proposing-steps.md). No test named above is expected to fail any more.

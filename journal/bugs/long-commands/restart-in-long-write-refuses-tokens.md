# A voter that restarts in a long write refused tokens until the write ended

**Status:** replaced by [jobs](../../decisions/writes/jobs.md) and [their steps](../../decisions/writes/proposing-steps.md), from cluster version 4.

**Found by** a model-run test of the clients.

**How it showed.** With a token TTL of 12 s, a follower was restarted 4 s into a write of 22 s. Go's client, with a password and that one endpoint, lost a lease of 5 s
in 2 runs of 2. With the default TTL it kept the lease in 2 of 2. A fault run with a TTL of 20 s and four endpoints, three of them restarted, lost four leases too.

**Cause.** The token clock does not move behind a long write. A voter that starts with its wall clock over a quarter of the TTL ahead of it refuses tokens until it has
voted on the outage, and that vote waits for the write. At the default TTL, the write would have to run for about a quarter of an hour.

**Fix.** A peer's pace that grows while it applies nothing more shows how long its next entry has been running. A member that is at the same entry takes over the longest such time, so it outlives a
restart of each in turn. A voter takes that time off its wall clock's lead before it doubts. It still votes, and the state still judges every token, so none comes back.
An idle token outlasts the write, as it does with no restart.

**Not chosen.** An unchanged raft term shows that the cluster ran, but not if the leader is the one that restarts. The reported pace alone will not do, since it also holds writes that have ended.

**Cost.** No format changes. A write that closely follows a longer one shows no time until it has run as long, so tokens can still be refused then. If all members are down at once, that is an outage, and the vote on it still waits for the write.
Both were [narrowed later](restart-of-all-in-long-write-loses-leases.md).

A model-run test of the fix restarted each voter in turn in one write, the leader too, and each renewed within 0.6 s. It stopped a majority in a write, and found that [an idle token outlived the outage](idle-token-outlives-an-outage-in-a-long-write.md).
It did not try peers of the second release.

**Tests.** `TestVoterThatRestartsInALongWriteRenewsLeasesOfTokenHolders` (lab/scenarios). Its write was often too short to show the bug, and is now three times as long: it failed
in 3 runs of 3 without the fix. Also `TestTheTimeOfAFinishedWriteIsNotTakenForTheNext` (health), `TestALongWriteExcusesOnlyItsOwnTimeAfterARestart` (token) and `TestTheTimeOfALongWriteOutlivesARestartOfEachMember` (health).

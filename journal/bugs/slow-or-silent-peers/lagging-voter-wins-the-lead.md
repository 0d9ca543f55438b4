# A voter with a long backlog won the lead

**Status:** fixed.

**Found by** a model-run test of leases on real processes.

**How it showed.** A follower was paused through 110,000 rewrites of large values, and soon had the whole log but 3% of it applied. The leader was killed, and that follower won. Writes stopped for 7.0 s, and all 20 leases of 5 s ended.

**Cause.** Raft compares only logs. Voters stood in the order of priority and ID, and only a stalled one went last. A leader handed over only if it had stalled, and this applier kept moving.

**Fix.** The judge of health now says whether a replica is *behind*, which it still knows during an election. Such a voter stands last. If it wins all the same, it hands over after six heartbeats to a fit voter (`raftnode/abdication.go`).
Writes then stopped for 0.6 s in the same test, and no lease ended.

**A wrong turn.** At first "behind" meant only that a peer had applied more. On slow disks a new leader does not learn its predecessor's last commit for several syncs, so it handed straight back. Only entries that it knows to be committed count now.

**Not done.** The rule is only for a backlog from before the leader's term, since the window of writes bounds its own. The unapplied log is still weighed by its bytes when a follower considers a file.

**Tests.** `TestAVoterWithABacklogStandsLast` and `TestALeaderThatIsElectedWithABacklogHandsOver` (simulator) failed without the fix.

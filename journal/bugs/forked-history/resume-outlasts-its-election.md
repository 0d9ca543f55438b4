# One `swapline resume` covered a second reboot

**Status:** fixed.

**Found by** `TestResumeLetsABareMajorityGoOnOnce`, in one run of CI.

**How it showed.** After `resume`, a leader was elected and rebooted 30 ms later. It was elected again with an unproven disk, and nobody had asked for that.

**Cause.** The waiting voter looked for a leader every 200 ms. It missed that one, so its waiver stayed in force.

**First fix.** It also looked whenever the route to the leader changed. That only narrowed the race: the voter could still miss the leader, and peers went by its last report.

**Fix.** A waiver is now a term: the one after the latest in the waiting voters' logs. A leader first appends an entry of its own term, so a voter whose log it reached takes the waiver for spent,
whoever still reports it. The wait starts anew when any log shows a later term, and so does the time of `--unproven-wait`. Raft's own term would not do, since a campaign that fails raises it too.
`TestAWaiverElectsOnlyOneLeader` (raftnode) fails if the term is ignored.

## A second race in the same run

`TestReadReplicaThatDiffersWithAVoterAmongMixedBuildsGivesNoWrongAnswer` got the tampered value. The read replica started 40 ms after one voter entered its dispute, and 200 ms before its own upstream had a verdict. It served for half a second.

The test had been moved from the second release to the third. Beside the second, a starting read replica asked every voter for disputes. At cluster version 3 no build has done so, and the moved test passed only when the audit won the race.
It was a known issue until [every start asked the members](../differing-replicas/read-replica-starts-beside-a-dispute.md).

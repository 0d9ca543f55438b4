# A candidate with a slow disk held up the election

**Status:** fixed.

**Found by** a model-run test of [the terms that count in millions](../forked-history/read-replica-outlives-a-rollback.md), which caused it. No release has it.

**How it showed.** Of five voters, the one whose turn came first took 400 ms for each sync. After a kill of the leader, writes stopped for 0.82 s or more in 33 of 49 failovers, and in 12 of 49 without those terms. The others took under 0.2 s.

**Cause.** The next voter's pre-vote is refused by the slow candidate, and it may take that one's term from the refusal. It has given no vote in that term, so it should grant a third voter's pre-vote.
But that named raft's own next term, which is far lower, so it refused, and spread the term. Everybody then waited for the slow disk.

**Fix.** A pre-vote names the term in which its sender would stand (`raftnode/terms.go`). That gave 12 slow failovers in 50. A pre-vote binds nobody, so no answer depends on it.

**Test.** `TestAPreVoteAsksAboutTheTermInWhichItsSenderWouldStand` (raftnode) failed without the fix.

**Left.** Voters of an earlier release ask about a low term, so they wait for such a candidate of this build: 10 of 10 failovers before the fix, against 2 of 10. That lasts until they are upgraded.
`TestVotersOfAnEarlierReleaseElectALeaderWhileACandidateSyncs` (raftnode) shows it with two voters of plain raft, and is expected to fail. They elect a leader if the candidate takes raft's own term.

**Not chosen,** both by reading. If the candidate kept back its refusals until its sync, the others would elect a leader in a low term. The candidate's term would then depose that leader, and its log would be too short to win.
Counting by ones during an upgrade would end the wait, but lets an upgraded leader repeat a term after a rollback. That risks a wrong answer to save under a second.

**A model-run test of the fix** read it against raft's handling of pre-votes and found no flaw. Three recorded runs with 231 faults, one of them an upgrade from the last release, checked 366,799 requests with no violation. They did not slow any disk.

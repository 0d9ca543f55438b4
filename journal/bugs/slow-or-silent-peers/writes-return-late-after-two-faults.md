# Writes return late after two faults at once

**Status:** open in part. See the [known issue](../../../docs/known-issues.md).

**Found by** [the simulator's seed 65](../../decisions/development/steady-tests.md), and [a model-run test of identity](../../reviews/breaking-identity.md). Both miss the target of 1 s for a failover, and lose nothing. Both are now staged in the simulator.

**A second round.** Five voters are 15 ms apart, with syncs of 20 ms. Thirty pauses of the leader each cost under 1 s. When the survivors' links also broke for 100 ms during the election, ten runs of ten had a late failover, of 1.0 to 2.2 s.
Voters stand in turns that each cover a request's way, and raft's own timer takes over after some rounds. Shorter turns would split more votes.

**An emptied voter beside a reboot.** Writes stopped for 2.9 to 3.7 s in ten runs, and for 5 to 7 s on processes. The rebooted follower may not acknowledge the leader until it has heard from the third voter, which no longer exists.
In one run, the leader stepped down and found that voter emptied after 2.2 s, and the follower gave the leader up 1.2 s later.
A leader that looked for emptied voters, and stepped down at once, could save most of that. It would be a second way into the waiver, which is the one rule that can give up writes, for a few seconds in a rare case.

**Two causes are fixed.**

| Cause | Fix | In the simulator |
|---|---|---|
| Only a refusal made voters stand again soon. If a vote was lost with its link, all waited for raft's own timer | A link that breaks during an election counts as a refusal | The slowest three of 200 staged failovers took 1.8 to 2.2 s. The slowest of 400 now took 1.6 s, and the next 1.4 |
| A follower refused the pre-vote of its own leader, which had stepped down, for an election timeout | That pre-vote ends the follower's belief in it | The emptied voter costs 2.3 s, where it cost 2.9 to 3.7 |

**Cost.** A link that breaks during a slow election can cause a second one.

**What is left.** The median of those staged failovers is 1.0 s: 0.42 s to notice the silence, the break itself, new handshakes, and one round. The leader beside an emptied voter still takes up to two election timeouts to step down.

**Tests.** `TestAnElectionWhoseVotesAreLostWithALinkIsTriedAgainSoon` and `TestALeaderThatStandsAgainLeadsNoMore` failed without the fixes.
`TestWritesReturnInASecondThoughAnElectionTakesTwoRounds` and `TestWritesReturnInASecondAfterARebootBesideAnEmptiedVoter` are expected to fail.

**Looked at again.** In three staged failovers of 1.0 to 1.3 s, noticing the silence took 0.3 to 0.5 s and the first write 0.17 s. Two had a single round. Having voters stand in the order of their logs would save only refused pre-votes, so it was not built.
Seeds 30932 and 1006 passed 30 runs each, which is too few to show a fault of one run in 450.
Seed 2065 shows the fault often: in 4 of 24 runs, and in 6 of 24 on release 6. Its leader fails just after a restart and a slow applier, and four logs showed several causes. In one, only the lagging voter's log could win, and it kept the lead. In another, nobody gave the leader up early.

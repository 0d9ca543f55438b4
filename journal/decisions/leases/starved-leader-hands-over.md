# A starved leader hands over

**Status:** replaced: it was taken out again. Commit 3bf2f8d1 has the code.

**Why it went.** [A model-run test](../../reviews/breaking-version-6-leases-and-streams.md#a-starved-leaders-hand-over-and-the-fault-runs-limit-for-leases) starved all voters alike. The lead then went round, and 4,138 to 40,000 leases were given up in five runs, where a leader that stayed lost 0 to 5,374.
Voters that share a machine or a quota are starved together, so that is the likelier case. A next try must ask whether the successor is better off. What follows is the entry as it stood.

**Problem.** A leader that ran for a seventieth of the time kept its office, since it still sent heartbeats and its applier still moved. Go's client gave up 2,061 to 8,250 of 40,000 leases of 3 s, in four runs of four.
[Cheaper keep-alives](cheap-keep-alives.md) and [merging their repeats](../../bugs/shared-queues/repeats-tip-a-slow-leader.md) had only moved that limit.

| Option | Verdict |
|---|---|
| Grant no lease under 10 s | A lease keeps the TTL that was asked for |
| Hand over when renewals are late | So they are under overload, on slow disks and on slow links, where the next leader does no better |
| Hand over when timers fire late | They do on any busy machine, with no harm to leases |
| **Hand over when keep-alives queue for the applier, and the process uses under a fifth of a processor** | Chosen. Only a leader with about 8,000 keep-alives under way looks at all |

It watches for 200 ms (`leasing/starvation.go`). For the next 30 s it waives its priority and does not do so again, so the lead neither returns at once nor goes round among starved voters.

**Result.** No lease was given up in six runs. In the four that were traced, the leader had used 5 to 12% of a processor, and its successor led 73 to 150 ms later. All were on a busy machine.

**Left.** Holders whose own endpoint is starved gain nothing, nor does a cluster whose voters all are. The waiver of priority was not tested by itself.

**Test.** `TestManyShortLeasesOutlastALeaderThatHardlyRuns`.

**Weighed again,** by reading. Renewing directly when the applier is late gains nothing: that way ends in a read round, which waits for the same applier, and it judges each keep-alive twice.
Comparing how late the voters' timers fire would ask whether the successor is better off. But under a fleet's load the leader is always the busiest voter, so the lead could go round again. It needs runs at full size, and was not built.

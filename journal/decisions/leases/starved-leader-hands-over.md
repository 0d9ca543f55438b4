# A starved leader hands over

**Status:** current.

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

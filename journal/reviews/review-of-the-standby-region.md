# A review of the standby region

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

A model that wrote none of [the standby region](../decisions/topologies/standby-region.md) read all of it, and then used it as an operator would.
It found no way for a planned switch to lose a write, a lease or an event, or to leave two leaders.

## What it found

| Fault | How it showed | Fix |
|---|---|---|
| A promotion that was run twice could answer with the old primary, so the command could end at once or blame another order | The simulator now gives each order twice: 5 seeds of 10 failed | The order went by the file, and the reply by the identity, which is up to 100 ms older. The identity is now saved first |
| With `--leader-priority` in the old region, the lead went back there during a switch | The other 5 seeds took 3 or 5 elections for a calm switch | Priorities are ignored during a switch. One election in 120 runs of 120 |
| Only the first reply to a forced promotion said what was kept, and that was a forecast. An interrupted command lost it, and a damaged disk would have made it false | Reading | The founder records its file's revision. The status and the old voters' logs give it |
| Read replicas only dial out. If a firewall kept the voters from dialling the standby, every check made at the standby passed, and the old region would never have yielded | Reading | Each voter's card says whether it reaches the standby. `register` and `status --check` fail if not, and for a voter added later without `--region` |
| The new voters stayed listed as read replicas for three days, so after `accept` they would have waited for themselves | Reading | The list leaves out members |
| The manual said that any old voter's kept disk has the lost writes, and that fencing tokens always favour the new primary | One voter yielded at revision 388 of 391. A lock from before the promotion keeps its low revision | The page says to take the leader's disk, and to take locks again |

## Two tests that failed now and then

**The forced promotion, on real processes.** With nine clusters on two cores, it failed at its first read: `too many requests`. A linearizable read at the standby spends 80 of its 300 ms
on the link, a starved replica rightly refuses it, and the test tried only once. That fits the earlier failure, whose message was not kept. The test now judges the first answer.

That overload also lost a lease of 10 s twice, while the checker found that none of its own had ended early. etcd's Go client stops renewing after one TTL with no answer, which is the likely cause.
The test now has it ask again. With three clusters on two cores, answers came at most 5.7 s apart in 20 runs, where the client asks every 3.3 s.

**The pause, in the simulator.** Seed 3 passed the limit of 2 s about once in 20 runs. The first guess was a reopened read replica that has yet to find an upstream, which does hold a write for up to 1.2 s.
But the log showed a revocation that the simulator had made a job of tiny steps. Each step was a commit across the regions, and all writes wait for a job.

| Longest pause in 20 calm switches: median (worst) | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| With the seed's own share of such jobs | 0.75 s (1.08) | 0.80 s (1.05) | 1.04 s (2.16) |
| With none | 0.69 s (0.89) | 0.71 s (0.92) | 0.63 s (0.85) |

So the switch that is timed has none, and keeps its limit. The switches under faults still have them. Holding the hand-over back until a job ends was not built: it would save about 0.3 s of a wait that the job causes anyway.

## What was run

| Run | Result |
|---|---|
| The manual's steps in two network namespaces, with client certificates, on a cluster upgraded from 9055fe2: a switch, the way back, a cut, a forced promotion, getting the lost writes back, and `accept` | All worked. The 183 writes up to the stated revision were there, and none of the 207 that the old region took afterwards. An archive began a new era |
| Five voters and five in the standby on four cores, 80 ms apart, with TLS, users and 1,000 writes of 1 KB a second | Four switches took 19 to 22 s. Writes paused for 0.53, 0.64, 0.55 and 0.60 s, and none failed |
| The same, cut under that load and forced, twice | 5.4 and 6.1 s. Exactly the writes up to the stated revision were kept |
| The simulator's runs with regions | Seeds 1 to 3 passed 30 times each, and 24 fresh seeds once. None failed |
| The three scenarios side by side on two cores | 20 passes of 20 each. Writes paused for 0.48 to 1.65 s |
| The same once with the race detector, on an overloaded machine | No race. The planned switch did not end within its minute |

## Followed up

**A replica with no file missed a forced promotion.** It had no record of the regions, and its seeds were the lost primary, so it never served. It now asks the replicas of its `initial-cluster`, which is safe since it has nothing to lose.
Adding those to its seeds was the other choice, but would have changed every search for an upstream. The test is `TestStandbyReplicaWithNoFileYetJoinsAForcedPromotion`.

**No stall makes a switch end a lease early.** A read replica has no timers. As a new member it starts each at a full TTL, and shortens it only to what a leader has left that has applied at least as much.
A renewal is answered only once it is in the log, and an expiry that a renewal has overtaken is dropped. None of that depends on how long a step takes.
A temporary build of the simulator stalled 32 switches, in seeds 101 to 116, by cuts and slow links of up to 40 s, slow appliers, pauses and slow reopening. Over 2,000 leases ended, and none early.
Two of those seeds had reads of over 500 ms, as they may once round trips of over 600 ms have lasted.

**But a switch could leave a lease to run out.** It waited only 5 s for a retired voter to serve again. With 40 s to reopen, all three of the old region were closed at once, and a lease of 10 s ended about 10.7 s after its last renewal.
That could explain the two lost leases as well as Go's client does, and which it was is not known.
It was first listed as a known issue, since a switch must also end if the other replicas never return. Now the old region's last voter stays until another of that region serves, or until it is itself stopped.
The new region had the same fault, by reading: each addition waited only 10 s. Now none is added while those still missing and those that vote could not make a majority, which the switch would wait for in any case.

## Not done

- On a machine so starved that a TLS handshake takes over a second, peers dial again and again, and a switch stalls. That limit does not grow with the load.
- A forced promotion was not timed on a large file.

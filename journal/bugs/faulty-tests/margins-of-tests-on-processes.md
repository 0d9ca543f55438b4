# The margins of the tests on real processes

**Status:** fixed.

**Problem.** Of about 570 such tests, a different one failed in two of three full runs. All of this audit was model-made.

## Finding them

| Way | Found |
|---|---|
| Comparing each passing log with the test's limits | Tests whose long write was already over, and a stop that took 28.7 s of 30 |
| Printing every wait that used over a quarter of its time | Watches that evened out in 34 s of 60. No log had shown that |
| Running the tests eight or more at a time, at low priority, on 16 cores that compilers kept full | Nearly all of the races |
| Comparing the tests' durations between runs | Nothing. The test of balance took about 45 s each time |

I had expected the shared disk to be the cause, since a few tests write over 200 MB a second. No failure pointed to it, so the tests still share it.

## The product was at fault

| Symptom | Cause | Now |
|---|---|---|
| 90 watches on three replicas evened out in 25 to 45 s, and once in nine not in 60 | A round moved two. A third of the moved streams come back by chance, and then stayed for an hour | A round moves eight, and a stream twice: 18 to 21 s in eight runs. The two changes were not timed apart |
| A revocation in a list of 1.5 million took 1.8 to 2.3 s of the 2.5 allowed, on busy cores | Filling a map took 1.0 to 1.5 s of CPU | Packed runs take 0.2 s, and a quarter of the memory. The test takes 0.7 s on two cores, and still failed twice in eight on full ones |
| A stop during a job took 28.7 s of 30 | At round trips of 600 ms, its limits added up to 31 s | A job puts it off by 15 s, where it was 18 |
| A cut failed with `etcd is slow to answer` | By reading: it held back all calls for a second, to wait for one that etcd had lost in an election | It first waits for those under way, and holds back no others meanwhile |
| A cut that ran out of time did not name `--max-pause` | etcd noticed the deadline first | It goes by the clock |
| A client with endpoint sync was sent to the voters | A read replica with no file took the cluster for one below version 4 | It names read replicas, or refuses |
| A health check passed while the status said "learner" | The file shows a promotion a moment before it counts | Health needs both. With 150 ms put between the two, the old code failed once in two runs and the new never in eight |
| A read replica's write got `no leader`, once in nine stops | By reading: its 3 s of searching ran on while its upstream kept it behind a job | A leader that appears during a try starts the search anew. 36 runs passed |
| A sole voter refused a read | By reading: with the index in hand and the time up, it chose at random | It takes the index |
| A read 500 ms from the voters was refused, once in nine runs | Its round had 120 ms of slack, where a near one has 220 | It has 220 |

## Premises had worn away

Since long writes became jobs, no replica is far behind another in one, and an expiry shows at once. So a read replica that should be inside a long write had finished it, and a test of an expiry allowed half of 62 ms.
Two fault points now hold the work: `job` stops a job after its first steps, and `revision` stops an applier just before it shows a write.

| Server with this undone | Tests tried | Old ones that failed | New ones |
|---|---|---|---|
| A replica that lags passes reads on | 3 | 0 | 3 |
| A read waits for its index | 1 | 0 | 1 |
| Keep-alives pass a job | 2 | 2 | 2 |
| After a start, a keep-alive has the log's revision | 1 | 1 | 0, so the old test stays |

I first held both read replicas of a chain, and the lower one refused every read. That is by design: a helper answers from its own file or not at all. So those tests hold only the lower one.

## Races in the tests

- **A trim was taken for granted.** `lag` slept for 0.8 s. After a slow flush, or a swap that had just ended, the replica would need no file. It now waits for every other voter's log.
- **A log has all of a replica's runs.** A slow first start had already printed `not in a cluster yet`. Six such waits now read only the latest run.
- **Go's client drops a watch's last error** if an earlier response lies unread for 250 ms. Three more tests read ahead.
- **A cut rightly succeeded,** since the role that should have failed it was copied in time. The test holds the copying.
- **A reply of 127 sorted ranges** outlasted its 7 s. That test now holds the leader, and needs no slow reply.

## Two softenings are undone

- The migration's fault test resumes etcd's paused leader again. A lease may end early only if etcd had it at that moment, and no more may than the resumed member says it has expired. That excused one lease in each of two runs, of about 18.
- The tests of a stop during a job keep their slow links to the end. The very long job is now a short one that is held until the exit.

## What remains

These failed only on full cores, and are unchanged. A host that takes a processor away for over 200 ms can still fail them, since a read is refused at 220 ms and a silent leader replaced from 300 ms.

| Test | With four cores of its own |
|---|---|
| `TestManyShortLeasesOutlastAJobOnAStarvedLeader` | Answers are at most 1.8 s apart, where 1.6 is the best and 3 loses a lease |
| `TestCrowdThatReadsOneLargeValueIsServedInBoundedMemory`, `TestFleetThatListsOverSlowLinksIsServedInBoundedMemory` | The bystander's slowest read takes 13 to 83 ms, and its three calls up to 0.8 s. The second passed six runs of six on two cores, and failed six of ten on four that other loads kept full, with `too many requests` |
| `TestOverloadSparesRaftAndKeepAlives`, `TestLateFollowerSlowsNoOtherLease`, `TestRepliesOfAFloodOfWritesAllArrive`, `TestReadReplicaTwoHopsDownAnswersDuringALongCommand` | Not measured |
| The rolling restart with `drain`, and the three whole migrations | Not measured. Starved voters pass for a full network, and Go's client does not repeat that refusal |

The planned switch of regions takes 20 to 26 s of its 60 on two cores, and up to 45 on full ones.

One full run after these changes passed all 575. The stop then took 23.9 s, and the revocation 0.7 s.

## Three run alone

Four cores of a virtual machine are not a test's own: they slow down when the others are busy. In one full run the starved leader's test gave up 3,705 leases, and the crowd that reads one large value lost a connection.
Those two and the fleet that lists were then run after the rest, one at a time.

That was no fix. The causes were [repeated keep-alives](../shared-queues/repeats-tip-a-slow-leader.md), [a needless buffer](../memory-budget/a-look-at-a-large-value-takes-its-room.md) and [scans that did not give way](../shared-queues/slow-lists-get-a-bystander-refused.md).
With those mended, the three run among the rest again, unchanged. These runs had four cores of a machine with 32, whose load average was 38 to 87.

| Test | Passed | With less processor time |
|---|---|---|
| The starved leader | 20 of 20, where b933dafb passed 1 of 4 | 3 of 6, with two copies at once |
| The crowd, mostly beside the fleet | 26 of 26 | 2 of 2 beside six busy loops |
| The fleet, mostly beside the crowd | 20 of 20 | It failed once beside the simulator, a compiler and three loops. Its arrival counted as a lasting shortage |

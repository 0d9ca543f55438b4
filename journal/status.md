# Status

As of 2027-01-10, after the first fixes to release 6. All tests and reviews named here were model-run. The build has cluster version 7 and file format 4.

## Losses and wrong answers

No lost write is known inside [the fault model](../docs/guarantees.md#the-fault-model). These wrong answers are open:

- **An emptied voter with `--follow`** serves a trial restore or another store at those addresses while its own cluster is down. [Its inputs are a read replica's](bugs/inferred-identity/emptied-heir-joins-another-store.md).
- **An etcd that is rolled back with its memory** during a migration passes, if it returns to the last 200 ms before a gap.
- **A rehearsal that ships to production's prefix** while production ships nothing is restored as its successor, until production returns. It has no test.
- **During an upgrade from release 6,** a change of the archive's key, or a wrong clock on release 6, can go unnoticed. Of two forced regions, one on release 6 still steps down by the clock. These have no test.

Two holes in access are open: rights that are changed on etcd end late during a migration, and a request behind a proxy can have every right just as authentication is turned off. Neither had a real attempt.
Short leases can still be lost in a crash on slow disks, at a muted endpoint, at a starved leader, and while a huge revocation list is read.

## Fixed, found and open

| | Count | Fixed | Open |
|---|---|---|---|
| Cases that failed on release 6 | 89 | 87 | A voter never catches up under a full load; a slow link holds up a distant watcher |
| Older bugs | 71 | 13, one of them by reading only, and six more in part. One was refuted | The rest, of which 21 were judged to have no fix in the store |
| [New finds on real processes](reviews/breaking-release-6-and-its-fixes.md) | 45 | 42 | A slow list that a compaction passes; a waiting Lock at its certificate's expiry; part of the emptied voter above |

The [known issues](../docs/known-issues.md) have 42 bugs with a test, five faults of other people's clients, and a list of cases with no test. Over a dozen of the new finds were caused by the fixes themselves.

## What was checked

| Check | Result |
|---|---|
| The 89 cases | 87 pass on the server of 14619598, run 16 at a time |
| [183 earlier cases](reviews/breaking-release-6-and-its-fixes.md#the-earlier-cases), on fa4ba945 | 178 passed, and one more when adapted. One is a known issue, and three had no verdict |
| [The fixes' cost](measurements/cost-of-the-fixes-to-release-6.md), for the proxied fleet at 250,000 | None that three runs each could show. Nothing else was timed at size |
| Rolling upgrades from releases 5 and 6, and all six releases' data | Part of `.ci/run` |
| `.ci/run` on 1a994a6d | Failed only in the race detector, [for a fault of Go's](bugs/faulty-tests/race-detector-crashes-on-a-due-timer.md). It took 25 minutes |
| `.ci/run` on 1790597c | Failed only in one package under the race detector, [for a fault of its rig](bugs/faulty-tests/background-probe-meets-a-bare-inlet.md). After that fix of one line, only the linters and that package ran again |

Not checked: nobody tried to break the fixes after 1a994a6d, but for the one to the log's trimming. The tests were not run on two cores without root, and nothing ran on separate machines.
Three new tests of the client, and those of the counter's sync, were not seen to fail. The benchmark's lean client lacks the real client's changes.

## Machines held

This section and the next are release 6's figures. The target is 250,000 in each fleet under real conditions, through each of four faults, and the goal 500,000. **The number is 160,000.** [Every run](measurements/sixth-release-figures.md) had right answers.

| Fleet | A swap | Release 5 at that size | A killed leader, a dark zone, a rolling restart |
|---|---|---|---|
| Kubernetes, encrypted | **160,000** in three of three. Missed once at 180,000 | **Held too,** in three of three | 180,000, once each, a few fixes before the final server |
| Kubernetes, real | 225,000 in two of two. Missed once at 250,000 | Not run | 250,000, once each, on an earlier build |
| Proxied | 250,000 in three of three | None of three | 250,000, once each. The restart was on an earlier build |
| Direct | 250,000 in two of three | None of three | 250,000, but the dark zone in only one of two. It was held once at 225,000 |

So the worst fleet shows no gain in machines over release 5, though a request takes a fifth less CPU. The direct fleet's crowd was thinned in every run, and its dark zone was won by a change to the load generator, not to the server.
Twice as good as any peer holds at the full rates for CPU and for the p99 of the strongest reads. It does not at a quarter of them, nor for medians, and ZooKeeper's median write is quicker.

## Targets that are missed

[Performance](../docs/performance.md) has the figures of one machine, and [Scaling](../docs/scaling.md#measured) those of separate ones. These are the gaps, and what is known of each.

| Target | Measured | What stands in the way |
|---|---|---|
| Kubernetes with encrypted values, 250,000 | Write p99 of 401 ms at 180,000. At 160,000, two catch-ups of three took 12 and 17 s, against 5.6 on release 5 | Five replicas and a swap share one disk. [Writing a value once](decisions/storage/writing-a-value-once.md) is a new format |
| Kubernetes with real values, 250,000 | Watch delay of 1.3 s | [One goroutine](decisions/watches/a-read-ahead-that-leaked.md) encrypts a stream's backlog |
| Direct, with its whole crowd | Held only with a crowd that dials 3 to 10 s late | [The load's eight cores](decisions/failover/the-direct-fleet-in-a-failure.md). With twelve, an earlier build's read p99 was 52 to 55 ms |
| The swap of 8 GB, no worse than release 5 | **Worse:** 6.2 to 13.6 s against 4.2 to 5.2, with twice the memory and a read p50 of 3.2 ms against 2.0 | Probably the larger heap, pacing, and a transfer that gives way for longer. None was proven |
| Writes back in 1 s after a failure | 1.7 and 1.9 s in Kubernetes' dark zones, with encrypted values | Two terms were needed. Not traced |
| No read over 500 ms in `crowd` | 352, 453 and 527 ms | The load's cores are full too |
| 85 µs a request; ZooKeeper's median write | 90 to 96 µs; 4.1 ms against 3.6 | Pacing trades one for the other |
| A JWT costs a read 5% | 7 to 11% for one of 987 bytes. A URI costs nothing | Clients push it out of the table of headers |
| [Five separate voters](measurements/fleets-on-separate-machines.md), 150,000 with our client | 25,000 held. At 150,000 no call failed, but read p99 was 270 ms | Slow links, and hosts that kept up to 5 of a voter's 8 cores waiting |
| [1,000 machines](measurements/the-tree-on-many-machines.md) | 500 were to be had. A swap and a zone's loss passed. **The full cold start stalled** | Empty replicas borrow every event, and partial replicas overload small upstreams |
| CI in 15 minutes, and 19 passes in 20 | 20 minutes. The rate is not shown | [The timed tests](bugs/faulty-tests/found-by-dithering.md) take 3,300 s on eight lanes |

`bench wide` ran once. Its worst gap, 19% in range deletes, was not mended.

These were missed or unproven on earlier builds, and not run again. This file at 3e941192 has a figure for each: anything at 500,000; 20 million keys; large objects; catch-up on volumes; a write p50 of 2.1 ms; idle watches that resume;
the direct fleet through a power cut or a stalled disk; half an hour of swaps; our client at 400,000; and the proxy's 0.3 ms and 50 MB. A swap of 32 GB, and our client through a rolling restart, have never been run to a verdict.

## Leads

The newest are [with the tests that gave them](reviews/breaking-release-6-and-its-fixes.md#leads).

- 57ab983d spaces out read replicas that find no upstream. It showed no gain, and whole replicas read again after 5.0 s where it was 3.1, in one run each. It stayed because the runs on 500 machines had it. Take it out unless a larger crowd shows a gain.
- A late load generator puts off its timers with no bound, which may void a run of a power cut or an overload. A bound of 4 s would change no run that can be held.
- One write through our client took 5.6 s, with its replica cut off and a second voter deaf. On starved cores, three leases of 3 to 5 s ended and four writes timed out. Neither was traced.
- The door's repeated check of an operator's rights has no test of its own, and the failure that led to it was never reproduced.
- After two faults in a row, a write can pass the simulator's limit: seeds 1006 and 663039, and CI's 30932 in one run of about 450.
- A partial replica at times leaves for "another history" just after its file, and attaches again at once.
- By default a kernel writes out pages that have been dirty for 30 s, which would end a long lag of the file with a burst. The test machines wait 600 s.
- Not run: a replacement at a fleet's size, or beside a migration or a forced promotion; a spare under the chart; a fleet of 250,000 names; a cgroup's limit with the larger heap; real jetcd.
- A conflict stops the whole store, so a false one is an outage.
- A partial replica's certificate still has a peer's rights. [A check of prefixes would close nothing](decisions/topologies/partial-replicas.md).

## Next, in order

1. **A paused voter under a full load,** and then the swap of 8 GB. Time the heap, the pacing and 933c7f30 one by one.
2. **Memory and overload:** one queue for writes, a heap that keeps its budget, history bounded by its full size, and one slow link that sets no other's pace.
3. **The tree's cold start.** Borrow only watched keys, and count partial replicas against a small upstream's room.
4. **The fleets:** the direct one with its whole crowd, and Kubernetes with encrypted values.
5. **Tests** for the known issues that have none, and the checks that [release 6 gave up](reviews/what-release-6-gave-up.md), of which only some are back.
6. **Break the last fixes:** the call-back of voters, claims on a bucket, the link's window and `revert`.

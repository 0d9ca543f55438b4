# Status

As of 2027-01-10, after the fixes to release 6 and the last work on speed. All tests and reviews named here were model-run. The build has cluster version 7 and file format 4.

## Losses and wrong answers

No lost write is known inside [the fault model](../docs/guarantees.md#the-fault-model). These wrong answers are open. Each has had a real attempt, and has a test.

- **A voter with `--follow` that loses its whole machine** serves a trial restore or another store at those addresses while its own cluster is down. [Its inputs are a read replica's](bugs/inferred-identity/emptied-heir-joins-another-store.md).
- **An etcd that is rolled back with its memory** during a migration passes, if it returns to the last 200 ms before a gap. Two fixes were built, and both ended sound migrations.
- **A rehearsal that archives into a copy of production's directory,** and ships to its prefix, [is restored as its successor](bugs/going-back/rehearsal-passes-for-a-successor.md).

One hole in access is open in part: during a migration, [a token whose password was changed on etcd](bugs/following-etcd/token-outlives-its-password.md) renews leases and reads serializably until a snapshot has come. It can do everything if that member's metrics cannot be read.
Short leases can still be lost in a crash on slow disks, at a muted endpoint, at a starved leader, and while a huge revocation list is read.

## Fixed, found and open

| | Count | Fixed | Open |
|---|---|---|---|
| Cases that failed on release 6 | 89 | 89 | The slow rack's case passes, but a model still shows it on a jittery path |
| Older bugs | 71 | 22, one of them by reading only, and eight more in part. One was refuted | The rest, of which 21 were judged to have no fix in the store |
| [Finds on real processes](reviews/breaking-release-6-and-its-fixes.md), before the work on speed | 45 | 42 | A slow list that a compaction passes; a waiting Lock at its certificate's expiry; part of the emptied voter above |
| [Finds in the work on speed](reviews/breaking-the-redesigns.md) | 4 | 3 | Two floods at once on slow disks |

The [known issues](../docs/known-issues.md) have 36 bugs with a test, five faults of other people's clients, and eight entries with no test. Three of those eight are new: the two floods, the refusals after a large cold start, and the swap of 8 GB.

## What was checked

| Check | Result |
|---|---|
| `.ci/run` on 5172d65f | Every test passed. The check of style failed on four lines of a test, since mended. It took 26 minutes |
| [Soaks, floods and earlier cases](reviews/breaking-the-redesigns.md) on the redesigns | No lost write, stale read or wrong event |
| [Five scenes beside release 6](measurements/after-the-fixed-rules.md), three runs each | No wrong answer. The figures are below |
| Rolling upgrades from releases 5 and 6, and all six releases' data | Part of `.ci/run` |

Not checked: the tests on two cores without root; any fleet through a killed leader, a dark zone or a rolling restart since the heap and the queue changed; a swap's memory with TLS; an overload at full size.
Three tests of the client, those of the counter's sync, and three of the benchmark and the drain were not seen to fail. The benchmark's lean client lacks the real client's changes.

## Speed

The target is 250,000 machines in each fleet under real conditions, and the goal 500,000. **The number is still 160,000.** [Performance](../docs/performance.md) has the figures of one machine, and [Scaling](../docs/scaling.md#measured) those of separate ones.

| Must | Release 6 | Now | Verdict, and what stands in the way |
|---|---|---|---|
| A paused voter catches up with one swap under a full load | Not in 25 s, three of three | 5.3 to 8.0 s, three of three | Met, by [pages of the log and slower writers](decisions/swap/slowing-writers-for-a-voter.md) |
| No read over 500 ms beside 20,000 readers | 311 to 342 ms | 325 to 402 ms in turn with it. 202 to 339 ms in five more runs | Met at 2 GB, through no change to the server: [most of the wait is the generator's](bugs/faulty-tests/long-reads-lay-in-the-load-generator.md). At 7 GB one swap of four took 627 ms, before the generator's last change |
| The swap of 8 GB as in release 5: 4.0 to 6.2 s, 2.0 ms, 0.5 GB | 6.1 to 14 s, 3.0 ms, 0.9 GB | 5.3 to 9.3 s, 2.3 ms, 0.54 GB | **Missed,** and still a bug. Nine tenths of the catch-up is [writing the file](measurements/where-the-time-goes.md). The rest of the median was not traced |
| Direct at 250,000, with its whole crowd | One of three | None of three, with a read p99 of 52 to 58 ms. Then one of one, with more heap | **Missed.** The crowd [needs 23 to 29 core-seconds in 3 s](measurements/where-a-crowds-time-goes.md) |
| Kubernetes at 250,000, encrypted | 160,000 | 160,000, and not run above that | **Missed.** A slow spell of [the shared disk](measurements/the-disk-under-kubernetes.md) outlasts the files' lag. Writing a value once is a new format |
| No loss in the proxied fleet at 250,000 | Three of three | Three of three | Met |
| A cold start with no failed write | Stalled on 500 machines | [Finished on 244](measurements/the-cold-start-again.md) in 335 s, with none | Met there. On 500, before the last fix, no write failed but the start did not finish. Reads are refused for minutes |
| Twice the load loses no lease, and service is back in 10 s | | [So it was](decisions/load/one-queue-for-writes.md), on one core | Not run at full size |

**What it cost.** A request takes 14% more CPU under the brief's load, 10% more in the proxied fleet and 18% more in Kubernetes. The crowd's swap takes 3.9 to 5.3 s, where it took 3.3 to 3.5. At 50,000 writes a second the median was 4.1 to 6.9 ms against 2.8 to 4.3, on a busy machine.
Controllers remain: [the wide pace and the rush](decisions/load/fixed-rules-for-the-heap.md) paid when timed alone, and the queue still judges whether a user's backlog grows.

These were missed or unproven on release 6 or earlier, and not run again. This file at c44954ff has a figure for each: Kubernetes with real values at 250,000; writes back within 1 s in a dark zone; CPU and median writes beside ZooKeeper; long JWTs; five separate voters; range deletes; anything at 500,000; 20 million keys.

## Leads

The newest are with the tests of [the fixes](reviews/breaking-release-6-and-its-fixes.md#leads) and of [the redesigns](reviews/breaking-the-redesigns.md#leads).

- One write through our client took 5.6 s, with its replica cut off and a second voter deaf. On starved cores, three leases of 3 to 5 s ended and four writes timed out. Neither was traced.
- The door's repeated check of an operator's rights has no test of its own, and the failure that led to it was never reproduced.
- After two faults in a row, a write can pass the simulator's limit: seeds 1006 and 663039, and CI's 30932 in one run of about 450.
- A partial replica at times leaves for "another history" just after its file, and attaches again at once.
- By default a kernel writes out pages that have been dirty for 30 s, which would end a long lag of the file with a burst. The test machines wait 600 s.
- Not run: a replacement at a fleet's size, or beside a migration or a forced promotion; a spare under the chart; a fleet of 250,000 names; a cgroup's limit with the heap's room for TLS; real jetcd.
- A conflict stops the whole store, so a false one is an outage.
- A partial replica's certificate still has a peer's rights. [A check of prefixes would close nothing](decisions/topologies/partial-replicas.md).

## Next, in order

1. **Break the redesigns at their limits:** the queue, the slowing of writers, the heap under TLS and a cgroup, the link's lanes, and the fleets through failures and overload at full size.
2. **Leases:** a crash on slow disks, a muted endpoint, a starved leader and a late revocation list.
3. **Tests** for the known issues that have none, and the checks that [release 6 gave up](reviews/what-release-6-gave-up.md), of which only some are back.
4. **The older bugs that have a fix to try:** elections of two rounds, a deposed leader's write, a late lock call, silent peers of a list, and copied volumes.

# Status

As of 2027-01-08. All tests and reviews named here were model-run.

## Bugs, as of 2027-01-09

Of 91 known cases, 88 have fixes. Left are the dark endpoint, an expired token that ends a Go client's watches, and `REFUSED_STREAM` among large writes.
Model-run testers made 46 more finds, many of them in the fixes, and 12 of those are open. The [known issues](../docs/known-issues.md) have 68 entries, nine with no test. The later sections here describe the fourth release.

Next, worst first:

1. **Losses and wrong answers with a fix left to try.**
   A bumped restore of etcd: `migrate/diverge.go` excuses missing keys below the floor, though etcd's raft index went back.
   TimeToLive before a cut: etcd's restarted leader says that a lease is gone, and `revert` trusts that too.
   An unmounted volume: `NoteVolume` reads only the places that `defaultPlaces` chose.
   [The last 250 ms](bugs/unnoticed-damage/unmarked-batch-is-lost-unnoticed.md), whose fix was undone.
   Of the older limits, nobody has tried reverted counters, the watch after such a revert, the reverted first voter or corrupted memory.
2. **Faults that fixes brought.** A third of a fleet starts a hold (`serve/lease/census.go`). Node's reads do not fail over (`wouldShun`). MemberList is refused (`api/discovery.go`).
   A first bootstrap waits for a volume. Below version 4 a restart counts as a reboot, which breaks write-4 and made both `…AnOldBuild` tests gentler.
3. **Incomplete fixes.** Nested reads still cost leases, and each step of a job walks its whole request. Repeated deletions of keys that were dead already. A priority returns the lead to a blocked voter. `drain` does not ask whether the others can talk.
4. **Unsteady tests.** `TestManyShortLeasesOutlastAJobOnAStarvedLeader` failed 1 of 12 runs beside others. `TestRepliesOfAFloodOfWritesAllArrive` fails on full cores. [The test of shrinking](bugs/counting-space/file-once-did-not-shrink-in-time.md) failed once.
5. **No tester has tried** the list of calls on a lock's key (71abf3f8, also not in a mixed cluster), the last fixes of founding (48fb5b0d, 4602858b), those for grpc-proxy, or Node's `DataLoss`.
   Unreviewed changes of tests: 65a2422e, e7a6889a, and two lock tests in 71abf3f8.
6. **Kinds that are not fixed as kinds.** Calls have no single door, and the test that walks them leaves out the memory budget and status pages. `accept`, promotions and restores each decide who has been heard.
   CI lacks etcd 3.5.0, which differed in deletions at its floor in one run. Of the older suspicions, the slow swaps, the gentler gates and scenarios under the race detector are untouched.
7. **The cases** were each run with their fix, and not all together on the last commit. Three cases of forced promotions pass only with `--give-up` for the stopped replica, which a review found as strict.

[The testers' runs and leads](reviews/breaking-the-fixes-since-f7ed10af.md) and [what the fixes cost](measurements/cost-of-the-fixes-since-f7ed10af.md) have their own pages. The three fleets were not timed.

## Machines held

The target is 250,000 in each fleet, and the goal 500,000. e0a1d19b held 250,000 in nine runs of nine on a quiet host, and in three of nine on a host that kept 4 to 13 processors waiting.
The third release held it in none of twelve. Each fleet also held 325,000 in its one run.
On another machine, with the recorder beside them, two runs of four held 250,000. In both misses the host kept only 1 to 1.5 processors waiting.
[Performance](../docs/performance.md) has the figures, and each target that was met or missed.

## Next, in order

1. **A real network.** [On separate machines](measurements/fleets-on-separate-machines.md#a-third-time-the-tunnels-or-the-server) only 50,000 were held, once in two runs, since a stream there carries under 205 MB/s and 250,000 need 950.
   Moving a returning replica's watchers would not help one stream that is owed that much. Compressing events might.
2. **Writes:** at 60,000 a second, a replica catches up only while [the shared disk](decisions/storage/bytes-for-a-write.md) gives over 610 MB/s. At 500,000 machines the applier is the limit.
3. **TLS:** [the direct fleet fails at 190,000](measurements/fleets-under-tls.md), on handshakes and collections.
4. **Reads over 500 ms:** [after a power cut](decisions/failover/after-a-power-cut.md), at five times the load, in the direct fleet's dark zone, and [on a full link](bugs/shared-queues/reads-wait-behind-events.md).
5. **[A read's cost](decisions/reads/cost-of-a-read.md):** pipelined reads, and the median and CPU beside the peers, all miss their targets.
6. **Worse than the third release, at 8 GB:** steady write p99 was about double in two runs of three, for a cause that is not known, and a swap takes a fifth more memory.
7. **Not run on the final build:** `bench wide`, the scenes `watchers`, `push`, `forgotten` and `cold`, and each failure in more than one fleet. No build has had 30 minutes at 250,000. [Thirteen were level](measurements/toward-250000.md#thirteen-minutes-and-the-failures-again), but for a file that crept by 4%.
8. **Shape:** `read.Reader`, `store.Store`, `state.update` and `watch.Hub` each have 60 to 70 methods. Two new peer calls, `CallClaim` and `CallMigrate`, use JSON.

## Built for cluster version 4

| Area | What |
|---|---|
| Identity | A restarted voter proves its disk. Epochs, digests that outlast the log, and one comparison of histories. A store ID, `init`, one decision for a start, and sealed files |
| Upgrades | Rolling from the third release only, samples of all three releases, and `upgrade hold` |
| Leases | Jobs of short steps, one route, one verdict on health, keep-alives that write nothing, and borrowed timers |
| Writes | An applier of 2 to 3 µs a write, a parallel flusher, one sync a batch, reused log files, and writes whose fate is known |
| Swaps | The difference between files, a hold that follows the file's size, and a file that overtakes a slow applier |
| Watches and reads | Groups of like watchers, paced borrowing, spread broadcasts, and a least share for each class in an overload |
| Placement | Zones, a preferred leader, `drain`, discovery, balanced watches and [partial replicas](decisions/topologies/partial-replicas.md) |
| Operators | `top`, the log of calls, quotas, rate limits, fairness, the lease hold, [a standby region](reviews/review-of-the-standby-region.md), [`revert`](decisions/operations/revert.md) and [the archive](decisions/operations/archive.md) |
| etcd | [Live migration](decisions/operations/live-migration.md), request limits, the JSON gateway, Lock and Election, etcd's settings, export, the image, manifests and dashboard |
| Checking | The simulator, the three fleets, scenes for each failure, and [a shorter CI](decisions/development/shorter-ci.md) |

## Losses and wrong answers

The five that the third release left open are fixed: starved leases, two reverts, a login in an upgrade, and a read replica that starts beside a dispute.
Reviews found and fixed three more in unreleased features: [two in the archive's restore](reviews/review-of-the-archive-and-revert.md), and [leases that ran out in a slow switch of regions](reviews/review-of-the-standby-region.md#followed-up).
The nine that the README names cannot be detected from inside, lie wholly in older releases, or are a client's doing.

## Costs that were accepted

- A bare majority with a rebooted voter waits for one more voter, or for `swapline resume`. A leader's word alone proves no disk, and absent voters are not logged: neither was safe.
- [One sync a batch](decisions/storage/one-sync.md) leaves 250 ms in which disks that lie about a sync can go unnoticed. Honest disks lose nothing: see [the review](reviews/review-of-the-log.md).
- A leader that no majority hears for 0.5 s is replaced, where it was 0.85 s. A busy replica may hold a keep-alive's answer for 25 ms. Packing the log costs about 4% of CPU.
- A heavy load keeps more garbage in the file, and up to about 1 GB more in memory. Pacing batches by commits costs 6% more CPU.
- The log is held by the file's size, and is not streamed beside the file. The watch hub is not sharded, since grouping was enough.
- Below version 4, an upgraded leader refuses a write of over about 130,000 deletions, and puts off an expiry of that size. About 350 lines serve only an inherited long write.
- A million keys take 2 to 3 s to delete, and other writes wait. A write's reply that takes over 7 s to read ends in an error which says that the write was applied.
- A stop waits 15 s for a job, where it waited 18. A watch whose client has one endpoint may be moved twice an hour.
- A planned switch of regions keeps the old region's last voter until another replica there serves, or an operator stops it.

## Leads

These have no entry in the known issues, since none is known to break a promise.

- Simulator seeds 65 and 91016 missed their time for writes to be back, by 0.1 s in one run of 20 and by 0.4 s in one of 7. Seeds 30 and 7048 did so once. A seed does not fix the order of goroutines.
- Five tests on real processes [fail on saturated cores](bugs/faulty-tests/margins-of-tests-on-processes.md), so `.ci/run` needs an idle machine.
- The script in which one user floods writes has about 2 ms of margin. It failed two of fifteen runs after its fix, once on an overloaded machine and once for a cause that is not known.
- `silence-leader` and `dark-zone` passed their gates, with 49,000 and 44,000 writes refused. Nobody looked into which replicas refused them.
- A health check on a voter takes raft's lock. That was not measured with thousands of clients that watch gRPC's health service.
- In `bench wide`, `crowded-swap` may be 12% slower than in the third release.
- Longer batches while many clients connect (37461618) save 3% of CPU, and no gain in latency was shown.
- With slow commits, fairness slows a busy honest user beside another: p99 164 ms at 80 ms a commit, in a model. Rate limits count at each replica.
- The simulator does not cover migration, fairness or rates. A forced promotion has not been timed on a large file.
- The image, the manifests and the dashboard have not run in a container, a kubelet or Grafana.

## Last checks

| Check | Commit | Result |
|---|---|---|
| [Every promise under faults](reviews/promise-check-version-4.md): 8 torture runs and 4 of a separate checker, with TLS, users, read replicas, jobs, the gateway and a rolling upgrade | 23b98d5a, the final server | No loss and no wrong answer |
| 200 fresh simulator seeds and 11 fuzzers | The same | All passed |
| 82 scripts that reproduce bugs | The same | All passed. Three have changed set-ups: two clear a reverted voter's counter, and one asks `swapline status` for the members |
| `go test ./...` on two cores without root | Shortly before e0a1d19b | Passed |
| [A first use](reviews/first-use.md) by a model that had not seen the code | | It recovered from a lost majority by the manual alone, and followed a write and a swap |
| [Changed tests](reviews/review-of-the-split-and-steadier-tests.md) | 1e0ad1d3 | Three had become weaker, and are strict again. Accepted as gentler: the API tests repeat refused logins and read-only transactions, and the timed switch of regions runs without small jobs. [Earlier](reviews/review-of-packing-and-pacing.md): a crowd reconnects only as fast as the generator has time, and failure scenes excuse watches that it cut off |

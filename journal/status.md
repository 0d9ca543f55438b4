# Status

As of 2027-01-08. All tests and reviews named here were model-run.

## Bugs, as of 2027-01-09

Of 91 known cases, 90 have fixes. Left is the dark endpoint, which is argued to be a limit.
The latest model-run testers made 32 finds, eleven of them faults that fixes had brought. Six are open, in whole or in part. The [known issues](../docs/known-issues.md) have 60 entries, each with a test, and 22 are limits. The later sections here describe the fourth release.

**First of all:** the last full run of CI failed two tests. One showed a stale `migrate status`, which is fixed, with no full run since. In the other [a renewed lease of 3 s ended in a stall](bugs/long-commands/renewed-lease-ends-in-a-stall.md). Its cause is not known, and it has no entry in the known issues. The run before it passed whole.

Then, worst first:

1. **Losses and wrong answers with a fix left to try.**
   A lone member does not always stop reverted voters. Nobody has tried `epoch.OverruledIn` in `side.lostIn`, where it must not stop a majority over a reverted first voter.
   A forced promotion still [ranks forked disks by length](bugs/ranking-disks/forked-disks-after-a-compaction.md) after a compaction. [Two older leads](reviews/leads-at-f7ed10af.md#not-tried) on wrong answers are untried.
2. **Lost leases.** On slow disks a lease of five syncs is lost, which f7ed10af kept. Its fix has a design and no attempt. The automatic hold can still miss part of a Node fleet. Logins wait for a migration's copy below version 5.
3. **The last checks, on the final build.** A record of requests against every promise. Every case, the older ones too. Upgrades from f7ed10af and 9055fe2 under load, and the data of all four releases. The full load and the three fleets beside f7ed10af.
4. **No tester has run** [several of the newest fixes](reviews/breaking-the-fixes-since-f7ed10af.md#a-third-search).
5. **Tests that may be unsteady.** `TestAFailedLeaderCostsASecondAndNoWriteItsOutcome` failed once on a busy machine, and then in none of 31 runs. `TestManyShortLeasesOutlastAJobOnAStarvedLeader` passed 20 of 20, but 3 of 6 with two copies on its cores.
   `TestAnEndedLeaseHoldsUpNoOtherWhileTheCopyIsBehind` and [the test of shrinking](bugs/counting-space/file-once-did-not-shrink-in-time.md) each failed once on an earlier build. No cause is known for the three single failures.
   The two floods of nested transactions and `TestHugeDeletionStopsNoReadAndTakesBoundedMemory` failed on cores that they shared with other tests and builds.
6. **Promises and tests that are weaker than they were.** disk-5 excepts a last batch with no write: marking every batch lost 3 of 9 leases. At version 3, a container's restart counts as a reboot. [Some](reviews/breaking-the-fixes-since-f7ed10af.md#tests-that-are-looser) [tests](reviews/changed-tests-since-b933dafb.md) reach less.
   After a revert, replicas rejoin only once an operator has chosen a history. A replica that lost its disk must now be given up in a recovery.
7. **Not attempted.** The limit of 500 ms, lists at a lagging replica, exchanged and copied volumes, and the two ways to stop another store. Calls have no single door, though tests walk every method and page.
   [Drawing features together](reviews/features-together.md) caught five of ten bugs whose fixes were taken out. CI runs no scenario under the race detector.

Passes over [every retry](reviews/automatic-retries.md), and over [jobs and fast paths](reviews/jobs-and-fast-paths.md), each found one fault by reading. Both fixes have only unit tests. A repeated order for a region can still overrule a contrary one, which has no entry or test.

**The cases.** All 91 were run on b933dafb, and 86 passed. The dark endpoint failed, and one timed out on full cores and later passed on idle ones. Three of forced promotions pass only with `--give-up` for the stopped replica, which a review found as strict.
Since then, the older case `read-replica-misses-events-after-a-neighbours-file` passes only with one `swapline resume` added. Cases that mount a fixed path need a fresh `/run`.

Version 5's lists of lock calls changed their format after 44b830e7, which was never released. Its data does not open.

[The testers' runs and leads](reviews/breaking-the-fixes-since-f7ed10af.md) and [what the fixes cost](measurements/cost-of-the-fixes-since-f7ed10af.md) have their own pages.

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

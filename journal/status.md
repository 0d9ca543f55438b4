# Status

As of 2027-01-08. All tests and reviews named here were model-run.

## Bugs, as of 2027-01-09

Losses and wrong answers remain: see the [known issues](../docs/known-issues.md). The latest model-run testers made [eleven finds](reviews/breaking-the-fixes-since-f7ed10af.md#a-fourth-search). Seven are fixed, three in part, and one is open.

**No full run of CI has covered the changes since c1fa1fbd.** On that commit CI failed one test, whose [cause is fixed](bugs/client-libraries/node-shut-out-as-the-leader-returns.md). Later fixes ran only the tests near them.

Worst first:

1. **Losses and wrong answers with a fix left to try.** Each takes reverted machines.
   A lone member does not stop reverted voters if half or fewer of its own are among them. An original majority [still yields](bugs/forked-history/original-majority-yields-to-a-revived-log.md) to a false one that added a voter. The leader's commit index in each epoch might settle both.
   A revert [from one restore to an earlier](bugs/forked-history/revert-to-before-a-restore.md) passes for a new restore. A forced promotion [ranks forked disks by length](bugs/ranking-disks/forked-disks-after-a-compaction.md) beside f7ed10af, or if one was set aside.
2. **Lost leases.** [Stopping a leader on slow disks](bugs/slow-or-silent-peers/stopping-a-leader-on-slow-disks.md) has had no attempt, and nor has the hold that misses part of a Node fleet. Three attempts at the lease of five syncs failed.
3. **No tester has run** a30be261, 2984fe7b, 073615ca, 0018364b, aaf11dfc, 34661282 or 57ff8aa2, nor [some earlier fixes](reviews/breaking-the-fixes-since-f7ed10af.md#a-third-search). aaf11dfc sends writes again, so try it first.
4. **The last checks.** On dd1690e1, two recorded runs under faults kept every promise that their checker judges, which leaves out the 500 ms limit, write-3, and lease-4 to lease-6. Upgrades from f7ed10af and 9055fe2 under load, the data of all four releases, lint and the release step passed too.
   The cases have not run on the final build. Nor have the timings: the brief's load and the Kubernetes fleet were timed at ee07c37f, the direct fleet at 548362dd, and the proxied fleet never.
5. **Tests that may be unsteady.** Each of these has failed once, most on busy cores: `TestAFailedLeaderCostsASecondAndNoWriteItsOutcome`, `TestOverloadSparesRaftAndKeepAlives`, `TestAnEndedLeaseHoldsUpNoOtherWhileTheCopyIsBehind` and [the test of shrinking](bugs/counting-space/file-once-did-not-shrink-in-time.md).
   `TestManyShortLeasesOutlastAJobOnAStarvedLeader`, the floods of nested transactions and `TestHugeDeletionStopsNoReadAndTakesBoundedMemory` fail on shared cores.
6. **Promises and tests that are weaker than they were.** disk-5 excepts a last batch with no write: marking every batch lost 3 of 9 leases. At version 3, a container's restart counts as a reboot. The limits of writes now name HAProxy's repeats.
   [Some](reviews/breaking-the-fixes-since-f7ed10af.md#tests-that-are-looser) [tests](reviews/changed-tests-since-b933dafb.md) reach less, as does `renewUntil`. The API tests still repeat a refused login, and the timed switch of regions still runs without jobs.
   After a revert, replicas rejoin only once an operator has chosen a history. A replica that lost its disk must be given up in a recovery.
7. **Not attempted.** The limit of 500 ms, lists at a lagging replica, exchanged and copied volumes, and the two ways to stop another store. Calls have no single door, though tests walk every method and page.
   Simulator seeds 30 and 7048 have no verdict. [Drawing features together](reviews/features-together.md) caught five of ten bugs whose fixes were taken out. CI runs no scenario under the race detector.

### Open bugs with no test

- `LeaseTimeToLive` misses the timer of a voter that is out of reach, and so can overstate. That is by reading.
- A deposed leader that swaps leaves a write in doubt if the file may hold it, below version 4, or when a file overtakes the applier.
- Before a cut, a dark leader of etcd costs short leases, and a lease that was just revoked on etcd itself can get a renewal.
- Behind HAProxy's `mode http`, a write can apply twice.
- Below version 5, an empty Txn needs no login, a frozen store takes changes of users, and a restarted leader forgets a hold's end. A token from then, with a backup, allows fast guesses at its password.
- A revision of over 32 MiB makes a lagging replica act as if cut off. Behind grpc-proxy, a change to one user can end others' watches.
- Starved voters pass for a full network, and refuse writes.

### The cases

All 173 ran on 548362dd, and 168 passed. The dark endpoint failed, and is argued to be a limit.
The other four passed on 672de450 in adapted copies: three of forced promotions with `--give-up`, and `read-replica-misses-events-after-a-neighbours-file` with one `swapline resume`. That also skips revisions, which could hide the case's first symptom. Cases that mount a fixed path need a fresh `/run`.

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

# Status

As of 2027-01-08. All tests and reviews named here were model-run.

## Machines held

The target is 250,000 in each fleet. In three runs each, 8898affd held that once for the Kubernetes fleet, and twice each for the proxied and the direct. In all four misses the host kept 1 to 12 processors waiting.
The third release failed all nine before its swap. 400,000 is held only before the swap. No fleet is held with TLS and authentication, or [on separate machines](measurements/fleets-on-separate-machines.md).

## Next, in order

1. **Separate machines:** a returning replica's events are late even at 100,000. The proxied fleet collapsed at 250,000, perhaps in the tunnels; a regression is not ruled out.
2. **Writes:** 60,000 a second still does not catch up, and the Kubernetes fleet has little margin on a slow disk. Try [compressing the file's records](decisions/storage/sharing-the-disk.md). Peak puts are 157,000 a second, of 160,000.
3. **TLS:** [handshakes](measurements/whose-delay.md) take 400 µs each, and the direct fleet fails at 190,000.
4. **Reads over 500 ms:** [after a power cut](decisions/failover/after-a-power-cut.md), at five times the load, and in the direct fleet's dark zone. With 40,000 logins, not measured since the fix.
5. **[A read's cost](decisions/reads/cost-of-a-read.md):** 1.0 million pipelined reads a second on a busy machine, of 1.2. Beside the peers, p50 is 1.5 to 1.7 ms (goal 1.2), and a request takes 115 µs (goal 85).
6. **Not run:** 30 minutes of load ([13 were level](measurements/toward-250000.md#thirteen-minutes-and-the-failures-again), but for a file that crept by 4%), several failures at full size, `--scene cold`, and the README's tests on two cores since 826e61d.
7. **Operators:** a standby region (on the branch `wip/standby`, where its forced promotion failed a test once), the automatic lease hold, and fairness for floods of reads. Rate limits count at each replica. [Fairness](decisions/load/containing-a-client.md) missed its case in one run of three, and costs 1.4 to 3% of CPU with authentication.
8. **Not begun:** the manual's new layout, splitting `Replica`, filing the journal, and the final check.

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
| Operators | `top`, the log of calls, quotas, rate limits, fairness, the lease hold, [`revert`](decisions/operations/revert.md) and [the archive](decisions/operations/archive.md) |
| etcd | [Live migration](decisions/operations/live-migration.md), request limits, the JSON gateway, Lock and Election, etcd's settings, export, the image, manifests and dashboard |
| Checking | The simulator, the three fleets, scenes for each failure, and [a shorter CI](decisions/development/shorter-ci.md) |

## Losses and wrong answers

The five that were open are fixed: starved leases, two reverts, a login in an upgrade, and a read replica that starts beside a dispute.
The README's rows of that kind cannot be detected from inside, lie wholly in the third release, or are a client's doing.

## Costs that were accepted

- A bare majority with a rebooted voter waits for one more voter, or for `swapline resume`. A leader's word alone proves no disk, and absent voters are not logged: neither was safe.
- [One sync a batch](decisions/storage/one-sync.md) leaves 250 ms in which disks that lie about a sync can go unnoticed. Honest disks lose nothing: see [the review](reviews/review-of-the-log.md).
- A leader that no majority hears for 0.5 s is replaced, where it was 0.85 s. A busy replica may hold a keep-alive's answer for 25 ms. Packing the log costs about 4% of CPU.
- A heavy load keeps more garbage in the file, and up to about 1 GB more in memory. Pacing batches by commits costs 6% more CPU.
- The log is held by the file's size, and is not streamed beside the file. The watch hub is not sharded, since grouping was enough.
- Below version 4, an upgraded leader refuses a write of over about 130,000 deletions, and puts off an expiry of that size. About 350 lines serve only an inherited long write.
- A million keys take 12 to 16 s to delete on four cores, and other writes wait. A write's reply that takes over 7 s to read ends in an error which says that the write was applied.

## Leads

- `TestFileIsCleanedAndShrinksWithoutBeingAsked` [failed once](measurements/toward-250000.md#what-the-last-full-check-found) under the race detector, for a cause that is not known.
- No migration test resumes a paused leader of etcd any more. Restore that, and excuse only the leases that etcd then ends early.
- Simulator seed 77101 once had a login refused during a drain's hand-over. Seeds 30, 65 and 7048 each had writes back late once, on a busy machine. None repeated.
- `proxied --mishap kill-leader` cancels watches unless it has `--history 20s`. So does `proxied --size 0.05 --machines 30000`, probably since the absence outlasts the history.
- In `bench wide`, `reconnect`, `crowded-swap` and `large-values` may be 8 to 29% slower than in the third release.
- `torture run --ballast-value 30000` reports its error only at its time limit.
- With slow commits, fairness slows a busy honest user beside another: p99 164 ms at 80 ms a commit, in a model.
- The archive, `revert` and the changes to a cold start have had no review. The simulator does not cover migration, fairness or rates. The census's messages are JSON.
- The image, the manifests and the dashboard have not run in a container, a kubelet or Grafana.

## Last checks

| Check | Commit | Result |
|---|---|---|
| Simulator seeds 90001-90400 | 6bd1d81e | All passed |
| 82 scripts that reproduce bugs | aef1d72 | 77 passed. Two needed features that are now built. Two pass once a reverted voter's counter is cleared, and one once it asks a voter for the members |
| Reviews by models that wrote none of the code | | [Rounds, replies and partial replicas](reviews/review-of-rounds-replies-and-partial-replicas.md), [packing and pacing](reviews/review-of-packing-and-pacing.md), and [the guard and migration](reviews/review-of-the-guard-and-migration.md). They fixed two leaks of rights in a migration, a purged value that survived, and compression under TLS |
| [Changed tests and gates](reviews/review-of-packing-and-pacing.md) | 213e04ae | Accepted as gentler: a crowd reconnects only as fast as the generator has time, and failure scenes excuse watches that it cut off. A later change has the migration's test kill a paused etcd leader, since etcd itself then revokes live leases |

# Status

As of 2027-01-08. All tests and reviews named here were model-run.

## Machines held

The target is 250,000 in each fleet. In three runs each, eba755f held that once for the Kubernetes fleet, once for the proxied and twice for the direct. A busy host spoiled one run of each.
The third release failed all nine before its swap. The first two fleets also fail at times with 200,000, so no size is yet shown to be held every time: see [toward-250000](toward-250000.md).

## Next, in order

1. **Kubernetes:** writes queue after the return while the shared disk is busy. The 60,000 writes/s load fails in the same way. Write fewer bytes, or stage more gently.
2. **Proxied:** the watch delay after the return is just over its limit. Time it with and without bc27917.
3. **A failed leader:** in 2,000 simulator seeds, writes came back late in eight and a write at a survivor ended unknown in two. The seeds are 30714, 30811, 30932, 31214, 31284, 31378, 31820 and 31924, and 30933 and 31489.
   The cause is not known. In 30811 and 30932 the failed voter was also still down at the end, probably because the story stopped early.
4. **Crowds:** `crowd`, a power cut and five times the load all have reads over 500 ms. Pipelined reads are at 371,000 a second on five cores, and the read p50 is unchanged.
5. **A large swap:** 14 GB takes 93 s and adds half to the memory. A new generation does not inherit `growth.last`, so its first flush is halved, which may slow a catch-up.
6. **Not run:** 30 minutes of load, 32 GB, the fleets with TLS, `bench wide`, ramps above 350,000, each failure in each fleet, and separate machines. `docs/scaling.md` still has the first release's sizing.
7. **Not begun:** `--follow-prefix`, `swapline migrate`, request limits, quotas, `top`, the archive, a standby region, and the manual's new layout.

## Built for cluster version 4

| Area | What |
|---|---|
| Identity | A restarted voter proves its disk. Epochs, digests that outlast the log, and one comparison of histories. A store ID, `init`, one decision for a start, and sealed files |
| Upgrades | Rolling from the third release only, samples of all three releases, and `upgrade hold` |
| Leases | Jobs of short steps, one route, one verdict on health, keep-alives that write nothing, and borrowed timers |
| Writes | An applier of 2 to 3 µs a write, a parallel flusher, one sync a batch, reused log files, and writes whose fate is known |
| Swaps | The difference between files, a hold that follows the file's size, and a file that overtakes a slow applier |
| Watches and reads | Groups of like watchers, paced borrowing, spread broadcasts, and a least share for each class in an overload |
| Placement | Zones, a preferred leader, `drain`, discovery and balanced watches |
| etcd | The JSON gateway, Lock and Election, etcd's settings, export, the image, manifests and dashboard |
| Checking | The simulator, the three fleets, scenes for each failure, and [a shorter CI](shorter-ci.md) |

## Losses and wrong answers

The five that were open are fixed: starved leases, two reverts, a login in an upgrade, and a read replica that starts beside a dispute.
The README's rows of that kind cannot be detected from inside, lie wholly in the third release, or are a client's doing.

## Costs that were accepted

- A bare majority with a rebooted voter waits for one more voter, or for `swapline resume`. A leader's word alone proves no disk, and absent voters are not logged: neither was safe.
- [One sync a batch](one-sync.md) leaves 250 ms in which disks that lie about a sync can go unnoticed. Honest disks lose nothing: see [the review](review-of-the-log.md).
- A heavy load keeps more garbage in the file, and up to about 1 GB more in memory. Pacing batches by commits costs 6% more CPU.
- The log is held by the file's size, and is not streamed beside the file. The watch hub is not sharded, since grouping was enough.
- Below version 4, an upgraded leader refuses a write of over about 130,000 deletions, and puts off an expiry of that size. About 350 lines serve only an inherited long write.
- A million keys take 12 to 16 s to delete on four cores, and other writes wait. A write's reply that takes over 7 s to read ends in an error which says that the write was applied.

## Leads

- Tests with slowed links send whole files, so the difference has fewer fault tests. One of those took 58 s once, against 10 to 15.
- One small run of `direct --fault dark-zone` had ten watches cancelled by compaction.
- `swapline torture` passes even if a server's log shows a data race.
- The census's messages are JSON, not protobuf. `raftnode.Node` and `Replica` are still too large.
- The image, the manifests and the dashboard have not run in a container, a kubelet or Grafana. The export has met only etcd 3.7.

## Last checks

| Check | Commit | Result |
|---|---|---|
| Simulator seeds 30001-32000 | eba755f | No loss or wrong answer. Ten failed, as above |
| 82 scripts that reproduce bugs | aef1d72 | 77 passed. Two need absent features. Two pass once a reverted voter's counter is cleared, and one once it asks a voter for the members |
| Reviews by models that wrote none of the code | | [The log](review-of-the-log.md), [the applier](review-of-the-applier.md), [the swap](review-of-the-swap.md), [watches and reads](review-of-watches-and-reads.md), and [leases and writes](review-of-leases-and-writes.md). Their eleven finds are fixed |
| [Changed tests and gates](review-of-changed-tests.md) | 08ec47e | Loosened gates of the benchmark were restored. The README gained six rows |
| `go test ./...` on two cores without root | 826e61d | Passed. It has not been repeated since |

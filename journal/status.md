# Status

As of 2027-01-10. All tests and reviews named here were model-run. Cluster version 6 and file format 4 are unreleased. Their features and formats are complete.

## Machines held

The target is 250,000 in each fleet under real conditions, through each of four faults, and the goal 500,000.

| Fleet | [A swap](measurements/fleets-at-250000-again.md), on 34ae679c | [A killed leader](measurements/failures-at-250000.md) | A dark zone; a rolling restart |
|---|---|---|---|
| Proxied | 250,000, in one run, and in three on an earlier build | 250,000 | 250,000 |
| Direct | 250,000 in three of three, with a thinned crowd | 250,000 in three of three | **125,000.** At 250,000 the load itself was 3 to 4 s late, and no size between was tried |
| Kubernetes, encrypted | **160,000.** Writes were late at 200,000 and 250,000, on the shared disk | Not run | Not run |
| Kubernetes, real | Not 250,000 in three runs, for watch delay alone (1.5 to 1.6 s). No smaller size was tried | 250,000 | 250,000 |

**So the number is 125,000 through the worst fault, and 160,000 through a swap.** A cell is one run unless it says otherwise, and the failures ran on busy hosts. No answer was wrong.
Two later fixes are untimed, and neither is on the path of a read or a write: the comparison of a quarantined disk, and the check of a migration's order.

[Where the time goes](measurements/where-the-time-goes.md) has each fleet beside its limits, on earlier builds. The present limits are in the entries on
[the disk](decisions/storage/letting-the-file-lag.md), [a watcher's backlog and the applier](decisions/watches/one-large-backlog.md), and [the crowd](measurements/the-whole-crowd.md).
Direct and proxied runs before c6255f87 kept 10 to 30 s of history and not 60, by a mistake in the benchmark. That includes the first runs of the other faults.

| Target | Measured | Met |
|---|---|---|
| Anything at 500,000 | Steady traffic passes at 340,000 (Kubernetes, in memory), 350,000 (direct) and 375,000 (proxied). Each then misses in the swap | No |
| Direct, with its whole crowd, on 20 cores | Read p99 52 to 55 ms, where it was 115. Up to 2,142 dials time out | No |
| Beside 20 million keys, 250,000 | Not run at full size. With 7.2 million, in memory, only watch delay failed | No |
| Large objects, 100,000 | Write p99 0.4 to 1.5 s on the shared disk. Held once with a modelled volume each | No |
| Disk bytes for a write of 900 B: real 1,000; encrypted 2,400 | About 790; 2,145 to 2,324 in a file of 6 GB, and an estimated 2,330 in one of 10 | Real; encrypted unproven |
| Catch-up of 10 GB on volumes, in 90 s | 84 s on an earlier build, in a run that was cut off | Unproven |
| Read p99 of 50 ms beside a backlog on 200 MB/s | 35 to 37 ms in three runs, at 75,000 machines | Yes |
| A swap adds a quarter to memory | 0 to 13% in the direct fleet, and 10 to 17% in `forgotten` on an earlier build | Those two |
| No read over 500 ms on full processors | 458 and 603 ms on one core. `crowd` and a cold start were not run | No |
| 85 µs a request; medians beside ZooKeeper | 92 to 96 µs. Writes 4.1 to 4.3 ms against 3.9. Reads were 2.7 against 4.5 | Reads only |
| Write p50 of 2.1 ms at a light load | 2.2 ms, or 1.5 without the mark's sync | No |
| Idle watches that resume (`direct-idle`) | Watch delay 1.5 s, and 4 watches cancelled. Not traced | No |
| A power cut: no read over 500 ms | Kubernetes 90 ms, proxied 500, direct 1,800 | In part |
| A stalled disk | Held, but for a read p99 of 52 ms in the direct fleet | In part |
| Overload | 148% or more of the held rate is served, and it recovers in 0.75 to 3.5 s. A write can wait 4 s to be refused | Two fleets. The load could not overload the third |
| Half an hour of swaps | The file stayed level. The host's disk stopped for three minutes, and later latencies were not traced | No |
| Separate machines: 150,000 with our client | No call failed through a swap, but read p99 was 131 ms. [The links](measurements/fleets-on-separate-machines.md) carry 120,000 packets a second | No |
| No failed call through our client at 250,000 | None in direct or proxied through a killed leader or a dark zone, one run each. Rolling restarts and Kubernetes have no run | In part |
| Direct with our client, 400,000 | [Held in one run of two](decisions/development/a-fleet-on-our-own-client.md), with 1 client in 100 real and the rest lean copies. The other collapsed | Unproven |
| kube-apiserver behind the proxy | No relist, and no call over 0.53 s | Yes |
| The proxy adds 0.3 ms and 50 MB | 0.33 ms and 43 MB, but 172 to 278 MB while 100 streams lag | No |
| A URI or JWT costs a read 5% | URI nothing. A long JWT 0.4 to 5.9%, on a busy machine | URI; JWT unproven |

The brief's swap of 8 GB has not been run with format 4.

## Losses and wrong answers

No lost write is known inside [the fault model](../docs/guarantees.md#the-fault-model). The [known issues](../docs/known-issues.md) have 27 bugs with a test, 5 faults of clients, and 13 cases with no test.

- **After a fork,** a replica with a quarantined disk [answered from the other history](bugs/forked-history/quarantined-disk-is-compared-too-late.md). That is fixed, but by reading not beside release 5 or a lagging upstream. Nobody else has tried to break the fix, and its cost to a rejoin is untimed.
- **Leases that can still be lost:** of 3 s at a starved leader, at a muted endpoint or behind two that are cut off; across a change of leader when a sync takes a tenth of the TTL; while a huge revocation list holds the port; and at an etcd that pauses before a migration's cut-over.
- **Leases lost on separate machines:** six when the links collapsed in a dark zone, for an unproven cause. And 9,605 when our client stormed replicas that were at their limit on connections. That storm is fixed, but was not run there again.
- **With no test:** an etcd that is rolled back with its memory during a migration; two forced promotions ordered by their clocks.

| Attempt to break what is new | Found |
|---|---|
| [Request IDs, the client and identities](reviews/breaking-request-ids-and-identities.md) | Ten faults, all fixed |
| [Differences and format 4](reviews/breaking-differences-and-format-4.md) | One false report of damage, fixed |
| [The serving path](reviews/breaking-the-serving-path.md) | Four faults, and two more in a fix. One flood is fixed only in part |
| [Replacements and spares](reviews/breaking-replacements.md) | Nine faults, of which one gave wrong answers. Eight are fixed, and the ninth is in the runbook |
| [Referrals, cached rights and the lagging file](reviews/breaking-referrals-and-the-lagging-file.md) | A slow stop, fixed. One `torture` seed failed on starved cores |
| [A newcomer with the manual](reviews/second-use.md) | One missing step. That reader had also seen some source |

### Promises that became narrower

By decision: write-4, reboot-3, fork-1, fork-2, fork-5, fork-7, install-3, lease-9, move-2, upgrade-1 and upgrade-2. These followed from the same work, and were not decided beforehand:

| Promise | Now |
|---|---|
| join-4 | A read replica that a restore did not hear stops it, if the backup is from before an earlier restore. That is the rule between clusters |
| disk-17, member-5 | After a reboot, all voters may be needed, as in reboot-3 |
| access-5 | Tokens of releases 3 and 4 lapse, even in use. An open watch counts as a use |
| access-19 | A machine with only long leases counts as live only if it renewed lately or answers a ping. In doubt, leases are held |
| restore-9, move-1 | `revert` is refused before a cut and below version 6. A cut from etcd 3.5 needs metrics and room |
| read-6 | A late revocation list holds the port |

**access-16 is weaker in effect.** So that a fleet's steady load is not held back, a load can [earn a credit](decisions/load/a-load-is-no-flood.md). A flood of over 2,048 writes so slows others for its first seconds, which is a new known issue.
A user that has the credit and then floods has it cut to a quarter every 2 s, which only a model of the gate has shown.

Request IDs differ from their plan in two ways. Replies are kept by slot and not by user, since a name can differ between replicas. And `resume` of a bare majority leaves earlier IDs valid.

Replacement differs from its plan in two ways. Spares use calls between peers, since public ones would need root's login.
And with no store ID, a replacement that would leave the voters under `new` a minority is refused, since the replaced ones could bootstrap a second cluster.

### Leads

- The simulator's seeds 5017 and 5064 did not recover, and seed 12 failed, all before the scripted operator learnt [two more steps](bugs/faulty-tests/scripted-operator-missed-two-steps.md). They were not run again. `.ci/plants` takes a seed that fails anyway for a found plant.
- By default a kernel writes out pages that have been dirty for 30 s, which would end a long lag of the file with a burst. The test machines wait 600 s.
- The gate for floods prolongs a spike of writes by 2 or 3 s.
- `swapline drain` and the other commands cannot reach a replica that is at its limit on connections.
- Our client sets no deadline for a keep-alive's answer while pings are answered. That may be why a test of `Register` hung once.
- Replacement has not been run at a fleet's size, in `torture`, or beside a migration or a forced promotion. Its model's larger scenario was stopped unfinished.
- The chart has run only as processes under a real API server. No spare has taken a place under it.
- Not run on processes: pruning of the table of replies, a repeat across a forced promotion, a fleet of 250,000 names, a cgroup's limit with the larger heap, and real jetcd.
- A conflict stops the whole store, so a false one is an outage. By reading, a mark of the rule between clusters can still follow an empty read replica into its new cluster.
- A partial replica's certificate still has a peer's rights. [A check of prefixes would close nothing](decisions/topologies/partial-replicas.md).

### Tests that changed, or are weaker

- A default client's first hedge may take 1,750 ms, where it was 250, so that a fleet's dials are spread. Its test follows.
- With our client, the benchmark's gate on long reads goes by the bystander while a replica is away. Half of the clients in its test of a killed leader are lean copies.
- The load generator reads a watcher of everything on a goroutine of its own, as grpc-go does. That eases the gate on watch delay. Only a profile shows that it is no faster than clientv3: run `BenchmarkBacklog` on a quiet machine.
- Each crash point runs with light files or with heavy ones, and not both. One test of deletions flushes first, and no longer covers keys that are not flushed.
- [Two tests required more than is promised](bugs/faulty-tests/found-by-dithering.md), and have other assertions. One of them showed that audit-5's letter is broken, which is now a known issue.
- The chart's test replaces two of the manifests. It lacks their strict validation, and their check of the counter's files.
- The agent's test no longer checks that a stale report is fenced. `torture/settle.go` gives abandoned leases a wait that is looser than lease-3.
- With no second reader: the simulator's `accept` and `revertAllVoters`, the course of the handshakes' slots, `fill` and `requireWritesSoon`. Four new unit tests on failures at peak were not seen to fail first.

## CI

`.ci/run` takes about 20 minutes, where the aim is 15. Both tests that failed in the last submission showed faults of the server, which are fixed.
[12,000 runs, most with random sleeps in the servers,](bugs/faulty-tests/found-by-dithering.md) found two more, and ten false premises of tests. Each half hour still found a new kind, so 19 passes in 20 is not shown.
Of the last two full runs, one failed on the demo's options, and the other on a timeout of `swapline migrate cut`. Both are fixed. The second was not reproduced, and other commands that need root still check their caller only once.

## Next, in order

1. **The final check:** the promises against a recorded history, the old cases, and the figures of all five releases' data and of the peers.
2. **Runs that are owed:** the 8 GB swap, `many-keys`, catch-up on volumes, `crowd`, `bench wide`, a long JWT, and our client through rolling restarts.
3. **Kubernetes:** with real values, referrals gained nothing, so check first whether the borrower falls back to whole events. Then the start of a slow spell of the disk, the gate for floods, and one stream's rate. Large objects probably need [a value to be written once](decisions/storage/writing-a-value-once.md), which is a new format.
4. **Direct:** the load's eight cores are seconds late in a dark zone and a rolling restart, so try it with twelve. In the crowd, reads can now gain only at the cost of dials.
5. **A hand-over while all disks hang,** and quicker refusals under overload.
6. **Separate machines:** power cuts and partitions with the new formats, and the tree of read replicas at 100 and 1,000 machines. Neither has been run on this build.

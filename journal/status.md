# Status

As of 2027-01-10. All tests and reviews named here were model-run. Cluster version 6 and file format 4 are unreleased, and may still change.

## Machines held

The target is 250,000 in each fleet under real conditions, and the goal 500,000. These are [three runs of each](measurements/fleets-at-250000.md) through a swap, with encrypted values, in turns with release 5, which held none.

| Fleet | 250,000 | Notes |
|---|---|---|
| Proxied | **Held in three of three** | Read p99 34 to 40 ms after the return. 325,000 missed on an earlier build |
| Direct | **Held in three of three, with a thinned crowd** | Read p99 42 to 49 ms, against a gate of 50. The load took 7 to 9 s over a crowd that is planned for 3. Runs from which the host took 1.6 cores or more missed |
| Kubernetes | **Not held** | Steady traffic passes. After the return, write p99 was 0.75 to 2 s and watch delay 1.3 to 2 s. In one run the replica had not caught up after 40 s |

No smaller Kubernetes fleet was tried on this build, so **the number is still the 144,000** that an earlier one held. With real values, only watch delay fails at 250,000.
Encrypted values need over 550 MB/s of the shared disk, which is the likely cause of the late writes.

[Where the time goes](measurements/where-the-time-goes.md) has each fleet beside its limits, before and after this work.

| Target | Measured | Met |
|---|---|---|
| The three other faults at 250,000; anything at 500,000 | No verdict on this build | No |
| Beside 20 million keys, 250,000 | One run of three replicas: write p99 1.5 s, with 7.5 cores stolen. Not traced | No |
| Large objects, 100,000 | Held once with a modelled volume each. The shared disk has a slow mode of 480 MB/s, and fails | No |
| Disk bytes for a write of 900 B: real 1,000; encrypted 2,400 | About 790; about 2,440, with the log's share estimated. 10 GB of data then takes 19 GB | Real only |
| Catch-up of 10 GB on volumes, in 90 s | 84 s with three replicas, in a run that was cut off before its closing checks | Unproven |
| Read p99 of 50 ms beside a backlog on 200 MB/s | 29 and 36 ms at 75,000 machines, before the probes for slow clients | Two runs |
| A swap adds a quarter to memory | 10 to 17% in `forgotten`. 19 to 29% at the direct fleet's returning replica | No |
| No read over 500 ms on full processors | 852 ms on one core. `crowd` and a cold start were not run | No |
| 85 µs a request; medians beside ZooKeeper | 93 µs. Reads 2.7 against 4.5 ms, and writes 4.4 against 3.9 | Reads only |
| Write p50 of 2.1 ms at a light load | 2.2 ms, or 1.5 without the mark's sync | No |
| No failed call through our client at 250,000 | 125,000 passed a rolling restart, and failed 27% of its calls in a dark zone. The load was saturated, and a budget for retries came later | No |
| kube-apiserver behind the proxy | No relist, and no call over 0.53 s | Yes |
| The proxy adds 0.3 ms and 50 MB | 0.25 to 0.34 ms and 41 MB, but up to 960 MB while 100 streams lag a flood | In part |
| A URI or JWT costs a read 5% | URI nothing. JWTs up to 6%, or 12% with grpc-go | URI only |

The brief's swap of 8 GB has not been run with format 4. The regression that e75c4629 was blamed for [did not show](decisions/storage/what-the-mark-costs.md).

## Losses and wrong answers

None is known inside [the fault model](../docs/guarantees.md#the-fault-model), but for the leases and the untested cases in the [known issues](../docs/known-issues.md). That page has 25 bugs with a test, 5 faults of clients, and 7 cases with no test.

- **Leases that can still be lost:** of 3 s at a starved leader, at a muted endpoint or behind two that are cut off; across a change of leader when a sync takes a tenth of the TTL; while a huge revocation list holds the port; and at an etcd that pauses before a migration's cut-over.
- **With no test:** an etcd that is rolled back with its memory during a migration; two forced promotions ordered by their clocks.

| Attempt to break what is new | Found |
|---|---|
| [Request IDs, the client and identities](reviews/breaking-request-ids-and-identities.md) | Ten faults, all fixed. One applied a write twice, and one let a name read others' keys |
| [Differences and format 4](reviews/breaking-differences-and-format-4.md) | No loss. One false report of damage, by reading, which was then shown and fixed |
| [The serving path](reviews/breaking-the-serving-path.md) | Four faults. Three are fixed, and one in part. Nobody else has reviewed those fixes |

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
A user that has the credit and then floods can slow others about threefold for up to five minutes.

Request IDs differ from their plan in two ways. Replies are kept by slot and not by user, since a name can differ between replicas. And `resume` of a bare majority leaves earlier IDs valid.

### Leads

- **About 2% of the simulator's fresh seeds do not recover from a disaster,** on 286cadd5 too. In those that were read, the store rightly waits and the scripted operator does not act: `accept` waits for a read replica's earlier disk (7018, 731006), or a fork is met early (731185).
  Seed 731390 exits on an `identity.json` that names version 7, probably by damage. Seed 7026 was 11 ms late once. None has a known-bug test.
- The simulator and the crash points are too light to reach short manifests or the heap of brief records. They passed once with both forced on. `testdata` has no sample of format 4, and the new fuzz targets of differences have run only their seeds.
- Not run on processes: pruning of the table of replies or of a real bucket, a repeat across a forced promotion, S3 over TLS, a fleet of 250,000 names, a cgroup's limit with the larger heap, and real jetcd.
- New connections can wait for seconds on full processors, since handshakes give way to reads.
- A conflict stops the whole store, so a false one is an outage. By reading, a mark of the rule between clusters can still follow an empty read replica into its new cluster.
- Dead fallbacks for releases 3 and 4 remain in `region/card.go`, `follow` and `raftnode/history.go`.

### Tests that changed, or are weaker

- The agent's test no longer checks that a stale report is fenced, since the agent no longer claims a key. Its test of a dark replica uses our client, and `scenarios/pings_test.go` keeps etcd's.
  That test now waits for each client's first renewal before the pause. It had failed once, and by reading Go's client gives a first renewal only 5 s.
- `TestHistoryGoesOldestFirstAndOnlyAsNeeded` writes random values, since a repeated one now takes no room. Neither change has had a second reader.
- `torture/settle.go` gives abandoned leases the wait that the voters announce, which is looser than lease-3. Two migration tests follow the new refusals.
- `TestBackupsThatStopReadingCannotGrowTheFileWithoutBound` fails often on oversubscribed cores, as it did before.

## CI

`.ci/run` takes about 22 minutes, where the aim is 15. Its last full run, on ef67a8d0, failed one test: a stalled relay of the benchmark released a packet early. That is fixed, with a test, and the full run was not repeated.
The run before it failed three tests, whose causes are fixed. An earlier submission failed because a read replica's own enrolment raised its high-water mark, which was a fault of the server and is fixed.

## Next, in order

1. **Kubernetes:** cut the disk's bytes in a swap with encrypted values, and search for the size that is held. And the returning replica sends one watcher's backlog at about 375 MB/s, and the gate needs about twice that. Larger outboxes and moving the stream did not help. Find out first whether the load's one reader is the limit.
2. **Single threads.** When the host takes a few cores, the applier and a round's answers fall behind while other cores are idle. The applier also stalls in collections, which is the proxied fleet's limit at 325,000.
3. **Direct:** a read costs 55 µs, and a reconnection 1 ms. Eight cores of load make only a third of the crowd's handshakes, and [the whole crowd](decisions/development/a-crowd-on-eight-cores.md) was not held on 20 cores.
4. **The other faults** at 250,000, overload, a power cut and a long run. Then `swapline replace` and spares, which are not begun.
5. **Writes:** [a large value written once](decisions/storage/writing-a-value-once.md), `many-keys`, the mark's second sync, and writes that pass a huge deletion.
6. **The client** at full size, and in the direct fleet. `--endpoints` needs client certificates before separate machines can play the real conditions.
7. **The Helm chart,** and a certificate for a partial replica's prefixes.
8. **The manual** has about 51,500 words. Moving `docs/internals` into the packages gives about 38,600. No new reader has followed the rewritten pages.

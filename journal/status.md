# Status

As of 2027-01-10. All tests and reviews named here were model-run. The final server is that of 970633f8, with cluster version 6 and file format 4.

## Machines held

The target is 250,000 in each fleet under real conditions, through each of four faults, and the goal 500,000. **The number is 160,000.** [Every run](measurements/sixth-release-figures.md) had right answers.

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

## Losses and wrong answers

No lost write is known inside [the fault model](../docs/guarantees.md#the-fault-model). The [known issues](../docs/known-issues.md) have 31 bugs with a test, 5 faults of clients, and 15 cases with no test.

- **A fleet of our own clients can collapse on a congested network,** and 31,166 of 150,000 leases ended so. [One cure was tried](measurements/fleets-on-separate-machines.md#the-storm-of-dials-is-not-gone), and taken out again.
- **Other leases that can be lost:** of 3 s at a starved leader, at a muted endpoint or behind two that are cut off; across a change of leader when a sync takes a tenth of the TTL; while a huge revocation list holds the port; and at an etcd that pauses before a migration's cut-over.
- **After a rollback that the fault model leaves out,** [a quarantined disk](bugs/forked-history/quarantined-disk-is-compared-too-late.md) does not always stop the store: not beside release 5, nor a read replica's from after a restore. Answers can then be wrong.
- **With no test:** an etcd that is rolled back with its memory during a migration; two forced promotions that are ordered by their clocks.

## The final check

| Check | Result |
|---|---|
| [The promises against a record](reviews/sixth-release-promises.md), by a model that wrote none of the code | Passed on the final server: 178 faults, 1.4 million calls and 11.7 million events, at a light load. It first found two causes of late events, which are fixed. The entry lists what it left out |
| [183 earlier cases, the upgrade, and five releases' data](reviews/sixth-release-cases.md) | 182 pass, ten of them adapted, and the other is a known issue. They found one fault of memory, which is fixed for floods. The upgrade and all data passed |
| [New features with old ones](reviews/features-drawn-together.md): 1,700 seeds and 82 runs of `torture` | One fault of tokens, fixed. Seven failures were put down to the tests, though one of those is a late write that is open, and ten more runs failed on starved cores |
| [Real power cuts and partitions](measurements/fleets-on-separate-machines.md#power-cuts-and-partitions-nothing-was-lost) at 100,000 machines, on 3e941192 | Nothing was lost, and none of 49 million answers was wrong |
| [Breaking the last fixes](reviews/breaking-the-last-fixes.md) | Five faults. Two are fixed, of which one gave a wrong answer, and two are known issues. No promise covers the fifth |
| Each crash point in the mode that CI leaves out; `go test ./...` on two cores without root | Passed, once each. The second took 12 minutes |
| `.ci/run` on 970633f8 | Passed at the first try, in 1,214 s |

[Some promises became narrower, and some tests weaker.](reviews/what-release-6-gave-up.md)

## Leads

- 57ab983d spaces out read replicas that find no upstream. It showed no gain, and whole replicas read again after 5.0 s where it was 3.1, in one run each. It stayed because the runs on 500 machines had it. Take it out unless a larger crowd shows a gain.
- A late load generator puts off its timers with no bound, which may void a run of a power cut or an overload. A bound of 4 s would change no run that can be held.
- One write through our client took 5.6 s, with its replica cut off and a second voter deaf. On starved cores, three leases of 3 to 5 s ended and four writes timed out. Neither was traced.
- The door's repeated check of an operator's rights has no test of its own, and the failure that led to it was never reproduced.
- A drained replica can hang up for seconds on a Go client that offers only HTTP/2. `swapline drain` cannot reach a replica that is at its limit on connections.
- After two faults in a row, a write can pass the simulator's limit: seeds 1006 and 663039, and CI's 30932 in one run of about 450. The plant `younger-history-wins` is out of date.
- A removed heir stays listed as a read replica, so `accept` waits for its disk. A partial replica at times leaves for "another history" just after its file, and attaches again at once.
- By default a kernel writes out pages that have been dirty for 30 s, which would end a long lag of the file with a burst. The test machines wait 600 s.
- Not run: a replacement at a fleet's size, or beside a migration or a forced promotion; a spare under the chart; a fleet of 250,000 names; a cgroup's limit with the larger heap; real jetcd.
- A conflict stops the whole store, so a false one is an outage. By reading, a mark of the rule between clusters can still follow an empty read replica into its new cluster.
- A partial replica's certificate still has a peer's rights. [A check of prefixes would close nothing](decisions/topologies/partial-replicas.md).

## Next, in order

1. **Our client's storm of dials.** Run clients like etcd's on the same links as a control, and bound the dials to full replicas.
2. **The swap of 8 GB.** Time the heap, the pacing and 933c7f30 one by one, and give none of them to a load that has cores to spare.
3. **The tree's cold start.** Borrow only watched keys, and count partial replicas against a small upstream's room.
4. **Kubernetes with encrypted values:** fewer bytes for a write, and the second term in a dark zone.
5. **A load generator on other machines,** with a faster network, so that the direct fleet meets its whole crowd.

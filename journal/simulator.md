# Simulating the whole cluster

## The problem

Most of the faults found in the first release were in joining, identity and membership. Torture's real processes get through a minute
of faults in a minute, on several cores, and cannot stop a process at a chosen instant, move its address or restore a cluster.
A spike had run five voters under `testing/synctest` on real files. It had no crashes, its checker was one comparison, and it missed a helper
that did not wait for its index, because applying took no time.

All figures here are from a shared, busy machine unless they say otherwise. Speed is simulated time over the CPU time of the seed's process.

## Decisions

**Real replicas, whole.** Each machine runs `replica.Open` and `api.Serve`, and the clients are gRPC's. The alternative was to call the replica's
methods directly. That would be quicker, but the API's inline reads, streams and headers would have needed a second implementation. It was not built.
The cost is one more way into `rpc`: a connection with no descriptor, read by a goroutine (`rpc/memory.go`).

**Torture's clients, faults and checker.** Its nemesis now goes through a `Machine` interface, so the 21 faults are the same code for both, and links
are the `cluster.Link` that the benchmark uses too. The simulator adds 20 to that table. Only the choice of what strikes when is its own: torture's
depends on which nodes happen to be free, so it cannot be drawn in advance. Here each round deals the nodes to lanes first.

**Files by path.** Passing a file system through every option would have touched a dozen constructors in `storage`. Instead `vfs.Mount` claims a prefix,
and each simulated process gets a directory under it. That also solves killing: goroutines cannot be stopped, but a dead process's paths and sockets fail, so
whatever it still does has no effect.

**Only syncs take time.** A wait for a `sync.Mutex` stops the bubble's clock, so any lock that is held across a delay had to change. With delays only in syncs,
the network and the applier, that was three locks and one `RWMutex`. The test names the waiter when the clock stops.

**One process for each seed.** A panic then names its seed, globals are fresh, and nothing has to be wound down. Packages note the real time as they start, which
made ages negative in a bubble that begins in 2000. The bubble now first sleeps until 2100, and no package had to change.

**A restore comes between two histories.** It loses writes by design and compacts, which the checker would rightly call broken. So the operator's
own marker writes judge it, and a second history then judges the new cluster.

### Randomness and replay

Passing a source of random numbers to the 17 places that draw one would not have repeated a run: maps, `select`, ties between timers and preemption
all differ too. Rewriting the server as step functions would, at the cost of most of its code. Instead `.ci/simulate` makes nine small edits to a copy of Go's runtime.

| Step | Runs that repeated, of those tried |
|---|---|
| One stream of numbers in the bubble, fixed hash keys, no preemption | 0 of 8. Periodic work counts from the real time of the start |
| And a fixed date outside the bubble, with a collection every 4 simulated seconds | 3 of 4 |
| And no scavenger | 7 of 8, and 6 of 8 with stop-the-world collections |
| No collection at all | 6 of 6, at 0.2 to 0.8 GB a seed. On later commits 8 of 8, and then 19 of 21 |
| And a directory name of fixed length | 16 of 23. Not kept |
| And fixed draws for the caches of type assertions | 20 of 30, and then 3 of 8. Not kept |

After the first 14 pairs I believed the replay exact, and wrote a test of that. It is not, and the test is gone; 8d31a5a has it. Runs often part at the order of two watchers' responses,
so the cause is probably maps keyed by pointers, and heap addresses that still vary. I did not prove that. The schedule of faults always repeats. Such a run collects only past a gigabyte.
`go test` uses the stock runtime, since a patch by text will break with some release of Go. There a seed repeats its faults, and the log is kept.

## What it found

Torture's own 21 faults found nothing in the first 120 seeds. Everything came from the operator's stories, and the last two only once links and disks were
troubled during them. None lost a write or gave a wrong answer. Each left a cluster or a read replica unable to serve.

| Found | Cause | Mended by | Kept as |
|---|---|---|---|
| After a shrink and a power cut, the remaining voter waited for one that had been removed | A leader that removed itself reported so at once, as it would hear of no later commit | It hands over, and its successor removes it | `TestRemovalOfTheLeaderCountsAsSoonAsItIsReported` |
| A healed voter was listed, and a majority that needed it elected nobody | The list waited for its marker by the applier's index, which trails the published view. A slow applier widened that from microseconds | It goes by the view | The plant `list-races-applier` |
| A read replica set its file aside after a restore, and never found the new cluster | Its seeds had been retired while it ran, and only the file had the voters' addresses | It notes the members in its identity | `TestReadReplicaWhoseSeedsAreRetiredFollowsARestore` |
| The second again, with a change of leader | The next leader's first entry passed for the marker, though it carried the older commit index | A first entry is no marker, and writes wait behind an inherited change | `TestAChangeThatALaterLeaderCommitsGetsAMarkerBeforeAnyWrite` |
| A read replica found no voter while all were updated and none restarted | It knew only retired seeds and the new addresses | Earlier addresses are its last resort | The plant `reader-forgets-addresses` |

Reading found two more gaps, which [a later review](test-changes.md#the-fourth-review) closed. One remains: a replica that has just swapped in a file from between a change and its marker
no longer has the change in its log, and lists it without waiting.

Three alarms were the simulator's own. A stranger took an address that clients also used. A replica was just exiting on a full disk as the fault ended. And a disk that had gone
back by 130 ms passed for whole until the leader's first heartbeat exposed it, 65 ms after raft started. That last one is worth knowing: so short a rollback is witnessed only by the leader.

## Planted bugs

Each is a patch in `internal/lab/sim/testdata/plants`, and `.ci/plants` builds it into the simulator alone. The first release's faults were put back by
disabling today's guards, not by reverting commits. Where two guards cover one fault, both are disabled. All 34 were found at ab981e7. The number is the first seed that failed.

| From | Plant and seed |
|---|---|
| [The checker](checker.md) | `read-without-quorum` 8, `helper-before-index` 3, `serve-before-catching-up` 1, `write-sent-again` 1, `late-refusal` 1, `lease-ends-early` 1, `watchers-skip-swap` 1, `ack-before-sync` 2, `expiry-ignores-renewal` 5, `timers-not-rebuilt` 19, `hub-not-told` 1 |
| Reads | `read-before-index` 1, `poll-without-majority` 13 |
| One cluster taken for another | `silent-voters-count-as-none` 1, `accept-ranks-clusters` 8, `lone-settings-found` 5, `wiped-founders-found` 5, `mixed-flags-found` 31, `later-backup-wins` 7, `bump-lowers-revision` 4, `equal-boot-trusted` 1 |
| Members and addresses | `only-listed-addresses` 1, `mistype-is-final` 1, `missed-move-is-final` 1, `removal-trusts-heartbeats` 7, `start-counts-old-voters` 26, `no-call-back` 9, `spelling-matters` 3, `change-reported-early` 37, `clones-share-an-id` 5 |
| Its own findings | `leader-removes-itself` 1, `list-races-applier` 3, `reader-forgets-voters` 4, `reader-forgets-addresses` 4 |

Five run with only the fault that exposes them. `only-listed-addresses` and `mistype-is-final` are one change, which the full mix found with seed 1. The other three are its own findings, of which the
full mix needed 27 and 41 seeds for the first two. The stories were written with these faults in mind, so this shows that they work, and says little about faults of other kinds.
`accept` with a damaged old segment of the log has no story and no plant.

`hub-not-told` was missed at first, as torture had missed it: the next write covers it up. Every seed now has a swap that no write follows. `leader-removes-itself` was missed until the shrink aimed at the leader more often.
The patches go out of date as the server changes: two did within half an hour, and one of those still applied but no longer made a bug. So they are not part of `.ci/run`.

## State machines

The poll, the transfer and joining each have one state, a table of transitions and one function that asserts them (`poll_state.go`, `transfer_phase.go`, `join/stage.go`).
They are not step functions: fetching and surveying still block in goroutines. Scripts give each its events by hand. Writing the poll's showed that an answer to a question that had not
been asked would have counted for later polls. No correct peer sends one, and it is now ignored. A fetch that is cancelled now leaves the transfer idle, where it used to go back to replaying.

## Figures

| Run | Commit | Result |
|---|---|---|
| Seeds 1 to 10,000, under `.ci/simulate`, on 20 virtual machines with 8 cores each, all busy | 3acb4d3 | All passed: 165 simulated hours, 184,585 faults, 74,808 installs, 7.3 million acknowledged writes and 13 million reads. The slowest read took 450 ms |
| Its speed | | 19.3 times real time, and 14.0 to 27.0 by machine |
| Seeds 1 to 80, stock runtime | f354bd6 | 23.3 times real time. Earlier runs of the full mix gave 19.7 to 30.3 |
| Seeds 1 to 120, with coverage | ab981e7 | 90.4% of the statements in `cluster`, and 91.5% of `storage/store`. `peer` has 85% and `join` 86% |
| Seeds 1 to 6 under the race detector | | Passed, at 2.4 times real time |

So the aim of 20 times is met by the stock build, and just missed by the changed one on those machines. In three of its runs a sixth to a quarter of the CPU time was the kernel's, probably for a heap that
only grows. In a profile of one seed, 13% went on compiling `gob` decoders for borrowed events, and 8% on the simulated disk. I tried nothing to make it quicker.
What `cluster` lacks is mostly raw sockets, TLS, the first release's protocol and error returns.

# Breaking the last fixes

**Status:** current. A model made this review, on a shared machine that was often starved. Apart from the fix below, it wrote none of the code.

It tried what changed after 34ae679c, and was the second reader of changed tests and of the load generator.

## Found

| Fault | Now |
|---|---|
| **A wrong answer.** With the voters rolled back to before a restore, a voter that quarantined its restored disk joined them, and answered without an acknowledged write | [Fixed](../bugs/forked-history/quarantined-disk-is-compared-too-late.md) in 632e9948, which has had no second reader |
| A voter that had been admitted, and had no file yet, did not show its quarantined disk to voters that were then rolled back. They went on | Fixed with it |
| A read replica's quarantined disk does not stop voters from before a restore | A known issue, with a test |
| [A few clients that keep listing](#the-pacer) still earn the heap a fleet's room | A known issue, with a test |
| A drained replica can hang up for seconds on [a Go client that offers only HTTP/2](#hanging-up-at-the-hello) | Left. No promise covers it |

The first three need voters that are rolled back with their counters, which is outside the fault model, but fork-8 promises a stop. All three showed in the simulator, and none was tried on processes.

## Tried

### A quarantined disk

No replica was kept out for good, and no sound store stopped.

| Where | Case | Result |
|---|---|---|
| Simulator | A read replica changes its prefixes after a restore, with a disk that is 200 writes ahead of the backup | It rejoins |
| | The same after `swapline resume` gave its history up while it was down | It rejoins, and nobody stops again |
| | The same after `swapline accept` | The voters wait until it is given up, as the runbook says of a new disk. Their advice to start it misleads, since it runs |
| | Four changes of prefixes in an idle cluster, with only a read replica in reach | It rejoins each time |
| | An admitted voter with no file meets voters that were rolled back, and have yet to go on | It exposes them, and nobody answers |
| | With the fix, 90 fresh seeds drew 44 restores, 46 accepts, and 936 copied, damaged or reverted disks | All passed |
| Processes | A voter's copied disk and a read replica's new prefixes, under a leader of release 5 and after the upgrade | Each answers 0.4 to 0.5 s after its start |
| | The same with 519 MB of log, in memory | 0.65 s |

### Hanging up at the hello

Three voters had mutual TLS, and one was drained under a crowd that dialled up to 2,000 times a second with the hello of grpc-go.
In two runs at that rate, none of these failed: `swapline drain`, also repeated; curl's probes with HTTP/2, HTTP/1 and no ALPN; etcdctl with two endpoints; Swapline's client; and nginx over TLS, with three upstreams or only the drained one.
An earlier run also passed `swapline status`, the gateway, and a restart. etcdctl with only the drained endpoint times out, as it should.

- **A client of `x/net/http2` has grpc-go's hello, but sends its call at once.** Its first 19 and 59 dials were hung up on, over 2 and 6 s. It had sent nothing, so a proxy can go elsewhere. Its first call then lifts the limit for the whole crowd.
- **On starved cores nginx lost 55 and 65 calls,** in one run each with and without the change. Probably it was later than the 100 ms for which a drained replica waits for a call.

### The pacer

One voter had 40,000 leases, and each client listed them again and again for 12 s. Each cell is the peak resident memory of one run, in MB.

| Clients | 00fa7121 | Before 618f5419 | After |
|---|---|---|---|
| 12 | | | 678 |
| 20 | 328 | | 1,237 |
| 27 | | | 1,490 |
| 35 | 334 | | 1,853 |
| 50 | 369 | 3,262 | 343 |
| 150 | 656 | 3,882 | 530 |
| 600 | 697 | 4,004 | 877 |

So the fix holds for a flood. A load that stays under half of the budget probably still passes for a fleet's heap. The room is capped by `memory.Spare`, so a small limit on memory should be kept, which was not tried.

### The door

Root, a user with no rights and a made-up token each asked for a hash, a backup and a removal, with and without a majority. The old and the new build allowed and refused the same calls.
Just after its peers froze, a replica refused in 0.7 s, where it was 0.2. Some seconds later both took 25 ms.

### Swapline's client, and tokens

These ran on three processes of the final build, and found nothing.

| Change | Case | Result |
|---|---|---|
| 09b95bf9 | Twelve registrations of 3 to 5 s. All voters were frozen, killed and cut apart for 20 s each, and then each was frozen for 7 s | None was lost, and each was renewed again. All heard of a revocation within 6 s |
| 13005381 | Six clients only watched, while each voter was cut off for 12 s | Each got all 572 events in order. With three endpoints the latest was 3 s late, and with one it came at the heal. None dialled afterwards |
| f484b4a1 | A token of 6 s was used each second for 20 s, at a replica with the default TTL that was fetching a file | All 20 calls passed, in both runs. It had ended after 12 s of rest |

### Not tried

Node's client at a drained replica. A quarantine after an audit, a replacement or a forced promotion, which was only read. A long log on a slow disk.
The read-ahead of watches, the deeper outbox, the lost leader and the appointments were only read. By reading, a read replica also leaves its upstream unreviewed until its appointment, which in a crowd of thousands can be 10 s away.

## The load generator

**7b9e254f and 958a0b27 hide no latency from the gates, but they ease what the servers see.** This is by reading, and the numbers are [their author's](../decisions/failover/the-direct-fleet-in-a-failure.md#what-the-servers-are-spared).

No gate or limit changed. A retry is timed from when it was due, a late read of a stream counts as watch delay, and a lease that the load neglects still voids the run.

| Change | Effect on the servers |
|---|---|
| While requests are late, timers get a tenth of a turn until they are eight times as late, with no bound | **Easier.** Watches resume and clients dial later. At 250,000 that was up to 2.4 s in a dark zone, 18 s at its return and 4.5 s in a rolling restart. It is reckoned at 60 ms in a swap. No gate sees it: a fleet has none on dials, and the warning fails no run |
| No keep-alive is repeated to a frozen replica, which no real client could know | The survivors never got those, about 140,000 a second. It spares the load's cores and the shared kernel |
| A silent replica's sockets are closed later | None |
| Retries go out in their turn, and pings on time | Harder: the burst is sooner and denser |

So a dark zone or a rolling restart that is held with that warning is held with a thinned crowd. And a larger size in a dark zone is no gain of the servers, since only the load changed there.

## Changed tests

| Test | As strict as before? |
|---|---|
| `follow`'s `ahead_test.go` and `room_test.go`, `client/timing_test.go`, `token/keeper_test.go` | Yes. Only helpers and names changed |
| `.ci/plants` | Stricter |
| `torture`'s roles and operator | Yes. They differ only after a replacement. With `--client`, the same wide transactions are shared among more targets, so each replica gets fewer directly |
| The simulator's timed failures first wait for upstreams and for voters to catch up | **No.** The limits are the same, but a failure no longer strikes a replica that is still recovering from the last. Such writes took 1.1 to 1.2 s, and nothing times them now. The faults were written for a whole cluster, and no promise gives that limit |
| The simulator's restore to the time of a span's base may give one more revision | **Slightly less.** It allows that whether or not a large write had begun. The old check was wrong: seed 1006 left such an archive, whose restore says 413 though `snapshot status` says 412 |
| The simulator's `accept` gives up removed heirs, and read replicas that lost a disk | The assertions are the same, and the runbook asks for it. But a machine stays on that list, so later recoveries no longer need to wait for its new disk |
| `revertAllVoters` lets the new read replica stop | Yes. fork-8 requires that stop, and it must still have the write after the choice. It does not check that the replica that is ahead caused the stop |
| The course of the handshakes' slots | Yes. It follows new behaviour, with more periods and the same tolerance, which is loose for the new step of 0.25 |
| `fill` cuts no try short | Yes. It only sets up, and its whole limit is the same |
| `requireWritesSoon` also waits for a read | Stricter in itself. The cuts that follow it no longer meet a copy that is under way |

Seed 1006 also failed twice on a write that took 1.5 and 1.7 s against 1.4, with and without 632e9948. That was before the timed failures waited. It passed 24 runs with the waits, which have since been taken out for being less strict.

## The adapted cases

These are [the copies of earlier reviews' cases](sixth-release-cases.md#cases-that-had-to-be-adapted), read beside their originals. None was run again.

| Case | As strict as before? |
|---|---|
| The three that only need a reboot to take both counters | Yes. It gives them their trigger back |
| `old-primary-yields-to-a-cluster-without-data`, `marker-lost-in-failed-hand-over` | Yes |
| `space-alarm-lifts-the-fence-of-etcd-35` | Yes, for a build that allows the cut. On this one only the refusal is tested, since the put no longer reaches the raised quota |
| `wait-outlasts-the-absent-standby-replica` | It asks more of the result, but the wait that it was written for no longer happens |
| `undone-revert-stops-the-sound-majority` | Yes for wrong answers and losses. **No for service:** the original had the sound majority keep serving, and the copy lets it wait for `swapline resume`, as fork-8 now says |
| `revert-after-a-run-on-the-old-release-loses-a-write` | **No.** Its trigger was a release that keeps no counter, and release 5 keeps one |
| `rollout-takes-a-second-voter-down` | Stricter on unready pods. **It drops the 6 s between pods,** which only `TestARollingRestartThatWaitsOnlyForReadinessDoesNotShutNodeOut` now covers, outside Kubernetes |

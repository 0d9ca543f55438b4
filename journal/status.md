# Status

As of 2027-01-08. All tests and reviews named here were model-run.

## Machines held

The target is 250,000 in each fleet. No speed work has begun. `swapline bench ramp` gives 36,200 Kubernetes machines, 92,700 proxied and 59,200 direct, in one ramp each at 3564ff8.
The third release is level with that. An earlier generator gave it 125,000, 105,000 and 88,000. The first two differ by one gate, the delay of watchers that stay on the paused replica: see [three-fleets](three-fleets.md).

## Built for cluster version 4

| Area | What |
|---|---|
| Identity | A restarted voter proves its disk. Epochs, a digest of entries, and one comparison of histories. A store ID, `init`, one decision for a start, and sealed files |
| Upgrades | Rolling from the third release only, samples of all three releases, and `upgrade hold` |
| Leases | Jobs of short steps, one bound on unapplied work, one route, one verdict on health, and a clock that always gains |
| etcd | The JSON gateway, Lock and Election, etcd's settings, export, the image, manifests and dashboard |
| Checking | The simulator, the three fleets, and [a shorter CI](shorter-ci.md) |

## Open losses and wrong answers

Each has a row in the README, and a test that is expected to fail. These five have not been shown impossible to fix:

1. **Starved voters lose short leases,** with 40,000 leases of 3 s and a sixth of a core. With no job it showed in 8 runs of 8, against 1 of 4 on the third release, so it is probably a regression.
   The cause is not found, and the follower's path is the next suspect: [bug-steps-crowd-out-keepalives](bug-steps-crowd-out-keepalives.md).
2. **A first voter that is reverted with its counter, beside peers of the third release,** goes unexposed if it was given members or trimmed its log. That release caught some of these.
3. **A majority that is reverted with its memory** goes unexposed to a replica that returns after the log was trimmed. Comparing the two files could often show it.
4. **A first login waits for a long write** under a leader of the third release, since the reserve of sessions is gone.
5. **A read replica that differs serves until its audit,** even if it starts while a voter is in dispute: [two races](bug-resume-outlasts-its-election.md).

The README's other rows of that kind cannot be detected from inside, or are a client's doing. Node's repeated write after a leader's failure waits for writes whose fate is known.

## Costs that were accepted

- A bare majority with a rebooted voter waits for one more voter, or for `swapline resume`. A leader's word alone proves no disk, and absent voters are not logged: neither was safe.
- Below version 4, an upgraded leader refuses a write of over about 130,000 deletions, and puts off an expiry of that size.
- A million keys take 12 to 16 s to delete, with four replicas on four cores, and other writes wait. Reads, keep-alives and logins waited at most 144 ms, but 0.5 to 0.8 s once those cores were full.
- A write's reply that takes over 7 s to read ends in an error which says that the write was applied.

## Leads

- The generator offers 500,000 machines' load from eight cores, but reads replies too late to judge the proxied and direct fleets there. It cannot keep up with reconnections under TLS. Keep it off the core that takes disk interrupts.
- By reckoning, a client that is sent away can still wait over 500 ms for a read if the leader is over 50 ms away.
- A Go program that leaves a moved watch's progress unread for 250 ms can see that watch close with no error.
- A start now reads the whole log for its digest. That has not been timed.
- `raftnode.Node` has 98 methods and `Replica` 87. The guards for `--initial-cluster-state new` all remain.
- The image, the manifests and the dashboard have not run in a container, a kubelet or Grafana. The export has met only etcd 3.7.
- Not begun: `swapline migrate`, request limits, zones, `drain`, quotas, `top`, the archive, a standby region, and the manual's new layout.

## Last checks

| Check | Commit | Result |
|---|---|---|
| Simulator seeds 10000-11999 | 826e61d | No loss or wrong answer. Two failed through a story that let its token expire, since mended |
| 89 scripts that reproduce bugs | 9913110 | 83 passed. Three need absent features. Two need a reverted voter to start, and pass once its counter is cleared. One showed the first loss above on shared cores, and passes alone |
| Independent tests on real processes | | [breaking-identity](breaking-identity.md) and [breaking-jobs](breaking-jobs.md), whose eleven finds are fixed. Neither was repeated on the last commit |
| 184 scenarios with the race detector in the servers | 036bb8a | No data race. Eight failed; the three that were read had run out of time |
| `go test ./...` on two cores without root | 826e61d | Passed |

# Status

As of 2027-01-10. All tests and reviews named here were model-run. Cluster version 6 is unreleased, and may still change.

## Losses and wrong answers

None is known inside [the fault model](../docs/guarantees.md#the-fault-model), but for the leases and the untested cases in the [known issues](../docs/known-issues.md). That page has 29 bugs with a test, 5 faults of clients, and 7 cases with no test.

- **Leases that can still be lost:** of 3 s at a starved leader, at a muted endpoint or behind two that are cut off; across a change of leader when a sync takes a tenth of the TTL; and at an etcd that pauses before a migration's cut.
  [A hand-over for starved leaders](decisions/leases/starved-leader-hands-over.md) was built and taken out again. For the muted endpoint, options were weighed and none was built.
- **New since release 5:** Go's client can give a lease up while a huge revocation list holds the port.
- **With no test:** an etcd that is rolled back with its memory during a migration; two forced promotions ordered by their clocks.

| Work | Entries |
|---|---|
| The five rules on rollbacks | [Prove, or wait](decisions/membership/prove-or-wait-for-everyone.md), [two counters](decisions/membership/two-counters.md), [forks wait for an operator](decisions/membership/forks-wait-for-an-operator.md), [replaced clusters](decisions/membership/listing-replaced-clusters.md). The model is in `internal/lab/forkmodel` |
| No mixed clusters below version 5 | [Serve from version 5](decisions/operations/serve-from-version-5.md) |
| Leases | [Waiting for redials](decisions/leases/waiting-for-redials.md), [direct renewals](decisions/leases/direct-renewals.md) |
| `revert` and the migration | [A condition that sees deletions](decisions/operations/unchanged-since.md), [refusals](decisions/operations/refusals-before-the-cut.md), [rights](decisions/operations/rights-before-the-cut.md) |
| The benchmark | [Real conditions](decisions/development/real-conditions.md) |
| The code and CI | [One row for each method](decisions/api/one-door.md), [light and timed tests](decisions/development/light-and-timed-tests.md) |
| Attempts to break it | [The five rules](reviews/breaking-the-five-rules.md): no loss, five other finds. [Leases, streams and upgrades](reviews/breaking-version-6-leases-and-streams.md): nine finds |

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

### Leads

- A conflict now stops the whole store, so a false one is an outage. Two were found and fixed. By reading, a mark of the rule between clusters can still follow an empty read replica into its new cluster.
  The code differs from the model in six ways that its entry lists. Package `fork` grew from 728 to 870 lines.
- Direct renewals rest on a new argument, in which two holes were found and closed. The pings of the automatic hold, and the tokens that watches extend, are untimed at a fleet's size.
- Before a cut, reads waited 212 ms for a listing of 3,000 users. A round has 220 ms.
- The simulator runs no version below 6. Seed 910054 once froze a replica for 808 ms, and seed 157 once ended abandoned leases late. Neither cause is known.
- A donor that dies in the middle of a file costs 1.5 to 2 s.
- Not run: real jetcd, the two counters in a container, a standby region in a mixed cluster, and a full stop during a migration.
- Dead fallbacks for releases 3 and 4 remain in `region/card.go`, `follow` and `raftnode/history.go`. Clients of a replica that has stopped over a fork get the text of a dispute.

### Tests that are weaker, or unchecked

- `torture/settle.go` gives abandoned leases the wait that the voters announce, up to the run's length. That is looser than lease-3, which goes by the outage's length. A lease that never ends still fails.
- Two migration tests follow the new refusals: reads wait for a listing of users, and a restart of etcd in a gap can end the migration.
- An upgraded read replica no longer follows a restore by release 5, and its test expects that.
- No cause was found for one old failure each of `TestOverloadSparesRaftAndKeepAlives`, `TestAnEndedLeaseHoldsUpNoOtherWhileTheCopyIsBehind` and `TestAFailedLeaderCostsASecondAndNoWriteItsOutcome`. The last two passed 36 and 60 runs on busy cores.

### The cases

The eight cases of lost writes, lost leases, `revert` and the rollout passed unchanged on b84b8c47. The two on reverted voters prove little that way, since their reboot leaves the new counter in place. With a reboot that removes it, they pass too, and fail on release 5.

Most other cases ran on earlier builds, and passed. `trimming-a-queue-stops-other-writes`, `burst-on-slow-disks-is-refused` and the dark endpoint fail, and are known issues.
Four pass only in adapted copies, which the reviews describe. One needs release 3 beside this build. `flooding-user-spares-others` and `older-go-client-hears-an-event-twice` were not run.

## Machines held

The target is 250,000 in each fleet under real conditions, and the goal 500,000. No speed work has been done toward it. `swapline bench held` gives the number, and [the runs](measurements/fleets-under-real-conditions.md) have their own page.

| Fleet | Through a swap | What gives way |
|---|---|---|
| Kubernetes | 144,000, and not 161,000 | Write p99 |
| Proxied | 190,000 in two runs of four | Read p99 |
| Direct | **22,900**; 30,000 in three runs of seven | Read p99, as a third of the clients reconnect |

- Only the swap was searched. The other faults have single runs, at one or two sizes. Large objects held 50,000, and 20 million keys have no verdict.
- The direct fleet's figure flatters the server: the load's eight cores make about 6,000 handshakes a second of the 10,000 that are planned. That crowd is the same at every size, so steer by its p99.
- Against release 5, alternately, 419ecf64 was level in the steady state and lost no lease. At sizes on the edge it held four runs of nine against eight, and five more pairs in the direct fleet showed no gap.
  The proxied fleet may cost 1 to 6% more CPU, and a higher read p99 after the return. **Later commits are untimed,** among them c8fb3024 in the weighing of writes.
- A relay adds the delay between zones, and takes 1.0 to 1.4 of the servers' cores. `--endpoints` has no client certificates, which separate machines will need.

## CI

`.ci/run` takes about 18 minutes with warm caches, where the aim is 15. The race detector's step takes 450 s, and running the tests of `state` side by side gained nothing and raced in their shared generators. Its halves of the cores are the next thing to look at.
One earlier full run failed three tests, and a second, which was cut short, failed on that race. Each cause is fixed. The rate of passes is not known yet.
`go test ./...` took 12 minutes on two cores without root, at b84b8c47. Two packages failed there, for stale pages and a test that needed root, and both are fixed.

## Next, in order

1. **Reads and connections:** pacing between replicas, the first second of a return, and events that fill a link.
2. **Writes:** trace why reads wait for the mark's sync (e75c4629), then the bytes of a write, and the two slow cases.
3. **A client and a proxy,** with writes that are safe to repeat. Then replacing a lost voter.
4. **Security:** history, outside identities, backups off the machine, and the chart.
5. **The manual** has about 74,000 words, and should have 42,000. The README, the changelog and the known issues have been cut. A put can still wait in about 17 places.
6. **Separate machines** have held only 50,000, [on a slow network](measurements/fleets-on-separate-machines.md).

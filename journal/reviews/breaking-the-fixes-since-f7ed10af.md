# Tries at breaking the fixes since f7ed10af

All were model-run, on real processes, on a machine that other work kept busy. So none checked the limit of 500 ms. A find that is fixed has an entry under [bugs](../bugs/README.md), and the others are [known issues](../../docs/known-issues.md).

Of the first 24 finds, about half came from a fix, and most of the rest were holes that a fix had left. Random faults found almost none: reading each change did.

| Part, and build | Finds | What held |
|---|---|---|
| The core, a6822b08 | 5 | Eight recorded runs on five voters and three read replicas: 234,563 calls, 198 faults and 168 swaps, with no lost write or wrong key. Four were rolling upgrades. Two more runs were void through the harness |
| Clients, a6822b08 | 7 | Six runs of mixed clients with TLS, users and 128 MiB. kube-apiserver through 45 faults and 14 swaps. 15,000 nested transactions against etcd |
| The operator's tools, a6822b08 | 6, and a loss seen once | Three migrations under faults, with 57,581 writes. Upgrades and ways back from two releases. Six exports |
| Promotions, the archive and `accept`, 6d3d86fd | 6 | 22 promotions with founders killed, 180 restores from archives, and 40 set-ups of `accept` |
| Later fixes of the core and clients, 90d95343 | 8 | Three recorded runs with 46 faults and 34 swaps. 8.9 million watch events against a model. 161 rounds of deletions against etcd. Ten rounds of four drains at once |
| Later fixes of recovery and migration, bf813ab2 | 7 | Three rolling upgrades, 28 switches of regions and four migrations under faults, with about 81,000 writes |

## Changed tests

Each was read by a reviewer who had not written it.

| Test | Verdict |
|---|---|
| The simulator's `checkArchive` and `TestABaseWithAJobInIt…`, as of 7347aa39 | Weaker: no restore without a target, and no check of the refusal during a large write. 65a2422e brings both back |
| The simulator's `force` | As strict. It names every machine that is off, so only the stories meet the refusal |
| `TestACutIsRefusedIfTheStoresDiffer`, `TestALockWaiterWhoseKeyIsTakenBack…` | A new set-up, and the same verdict |
| The comparison with etcd | One narrow exception, which requires that a stranger's empty transaction is refused |
| The tests of forced promotions, planned switches and sick endpoints, and the simulator's timed failures | Stricter |
| Three watch tests of progress at a stop, and `TestEachReleasesLogAppliesAsItDid` | As strict |
| Both `…AnOldBuild` tests | **Weaker:** they need `resume` after a plain kill. Not mended |
| Two tests of wrong clocks in a restore | As safe, but neither founds a cluster under a wrong clock any more |
| `TestPromisesHoldThroughAMigrationWithCrashes` | A stricter checker, and a milder fault |

## Leads that nobody has followed

- A nested transaction of 100,000, 200,000 and 400,000 puts stopped other writes for 2.8, 7.7 and 22 s: each step walks the whole request.
- Thousands of counts that alternate between large ranges may still lose a write's reply.
- Ties in a sorted range with a limit are not in key order. Nobody compared that with etcd.
- By reading, `--hold-cluster-version 5` does not hold a cluster at 4, though the manual says "or a lower one".
- A Node client that only watches lost its watch at a reconnection after its token's TTL.
- `etcdctl watch` often exits with `no leader` when one link is cut.
- Failed cuts from etcd 3.5 gave clients nine false `database space exceeded` errors. One cut named Swapline's own calls as other clients'.
- `Claim.precedes` drops a read replica of an older cluster, even if that went on after the newer was founded. An unlisted read replica whose disk is set aside never calls.
- Changes of users after an archive's last revision may be out of reach of any `--until`.
- The locators of a partial replica's leap or file are outside the memory budget, and a file that begins in a feed passes `Busy`.
- A new login's read at a lagging replica that is cut off can wait for two rounds. `etcdctl endpoint health` now fails under a limit on reads.
- `--wait-for` counts a blank founder at that URL as heard. A refrozen etcd 3.5 may be confirmed if its first alarm has left its log.
- Not run in a mixed cluster: a leader that hears nobody or gets no large packets, and turning a switch back.
- Not covered: power cuts, disk faults and large files in recorded runs; nginx under faults; a crowd of logins in a long swap; `--etcd-is-gone`; TLS in a migration.

## A second search

Seven more model-run testers, again on a busy machine. Most leads above on losses have since been fixed or listed, and both `…AnOldBuild` tests need no `resume` again.

| Part, and build | Finds | What held |
|---|---|---|
| The core, 44b830e7 | 2 | Eight recorded runs with power cuts, disk errors, changes of members and `accept`: 128,922 revisions, 146 faults and 189 swaps. No bug was planted to test the checker |
| Clients, 44b830e7 | 8 | 24,243 lock calls under faults at version 5. 338,000 events, directly and through proxies. 10,721 gateway calls against etcd |
| The operator's tools, 44b830e7 | 8 | Four upgrades and ways back under load, twelve recoveries, four migrations with TLS, and 54 config files |
| Fixes of jobs, disks and versions | 4 | 423 nested transactions against etcd, 97 of them huge, through crashes and an upgrade |
| Fixes of recovery and migration | 5 | 3,499 rounds of leases through kills of etcd's leader |
| Fixes for clients, d04b6826 | 4 | No holder of 4,174 lost its key. 200 checks of tokens |
| The log's mark and stops, f0e77f5b | 1 | Two recorded runs with power cuts, one mixed with f7ed10af. 2,560 puts at stopping replicas, none applied twice |

Two more finds came from following their leads. Eleven of the last four testers' 14 were faults of a fix, and four fixes were undone in part. Each of those had guessed: which process is a copy, which connection is a former one, which replica will be back, and which rights two listings mean.

281 tests on processes ran once under the race detector, which reported no race. Six of them missed a time limit there.

### Tests that are looser

| Test | How |
|---|---|
| `TestFullDisk` | The mark can no longer be the first write to meet the full disk |
| Three tests of upgrades, in 95aadadc | They wait for the voter's first counter before they kill it |
| `TestShortLeaseOutlastsTransactionsThatNestVeryManyEmptyOnes` | Its last transactions are repeated after `too many requests` |
| `TestAWaiterThatLeftAReplicaWhichThenDiedHoldsNothing` | 15 s, where as an expected failure it had 2 s |
| Three tests of a reconnected fleet | Their leases move between connections. The old loads are expected failures |
| `TestPromisesHoldThroughAMigrationWithCrashes` | The harsh fault is back, and leases that etcd's deposed leader revokes are excused |
| `TestARightThatIsRevokedOnEtcdEndsAtOnceBeforeTheCut` | It writes its secret through Swapline. Not reviewed, and nor are the tests that f8bb14ce and 70d82a29 changed |

### Further leads

- With syncs of 400 ms, a stop in a job and a fault at the leader, 243 of 640 puts failed with no effect. Not traced.
- One read replica whose clock is three days ahead may drop all other listings. Read replicas that advertise one URL overwrite each other's claims.
- `accept` after a forced promotion may raise the version past the old primary's.
- A first voter that is reverted to when it was alone may yield to an unregistered standby.
- A compacted tail of an outside watch is retried for 10 s, while its stream waits.
- Not covered: the limit of 500 ms, files of several GB, clients under TLS, and the new fields of the lease timers' call in a mixed cluster.

## A third search

Five more model-run testers, on a machine whose load was 40 to 100. They made 32 finds, and eleven were faults that a fix had brought. [The changed tests](changed-tests-since-b933dafb.md) have their own review.

| Part, and build | Finds | What held |
|---|---|---|
| The core, b933dafb | 7 | Eight recorded runs on eight replicas: 216,935 requests, 217 faults and 190 swaps, with no lost write or wrong answer. The checker caught six of six planted records |
| Clients, b933dafb | 6 | 7,296 lock calls, 93,404 events and 4,289 lists of Kubernetes under faults |
| The operator's tools, b933dafb | 10 | The fences of etcd 3.5 through 91 failed cuts and 74 kills. 45 new copies, 32 restores from archives, and upgrades from two releases |
| Fixes of reverts, audits and recoveries | 5 | Six recorded runs with 164 faults, one mixed with f7ed10af, by the first tester's checker |
| Fixes of clients, memory and the migration | 4 | 12,572 single keep-alives through 20 drains and stops. 3,000 transactions under quotas |

No tester ran the fixes for lossy and slow links, lost votes, late round trips, a hung disk in a drain, the stop's limit, a full etcd, or an early etcd 3.5. Some of those were read. Nobody saw the repairs of the last two testers' finds.

### Leads

- A user who is deleted and added again on etcd between two listings keeps the old tokens until the snapshot.
- A read replica on f7ed10af that has just been killed often goes unheard by `accept`.
- A blocked leader needs a majority of all voters to complain, so it stays if two of five are down.
- A first bootstrap was once not ready in 15 s, when nobody could dial one founder.
- Read-only transactions beside their client's large puts still got `too many requests`, 2 times in 246.
- `swapline_archive_lag_seconds` ignores a mirror's lag behind etcd. `snapshot status` can end a span later than `--until TIME` accepts.

## A fourth search

Model-run testers made eleven finds. Two were faults that a fix had brought.

| Part, and build | Finds | What held |
|---|---|---|
| The core, c1fa1fbd | 3 | 22 recorded runs: 637,000 writes, 599 faults and about 395 swaps, with no lost write or wrong read. Four alarms were the checker's own mistakes |
| Clients, c1fa1fbd | 2 | Ten runs under faults, four of them migrations, with about 170,000 replies checked |
| The operator's tools, c1fa1fbd | 3 | Upgrades from f7ed10af and 9055fe2 under load, and the data of all four releases |
| Fixes of forks, 36daa805 | 3 | The lone member's fix, in four variants |
| Fixes of recoveries, 672de450 | A misleading message | 15 forced promotions, 10 switches and 15 restores from two archives |
| Fixes of leases and blank replicas, 672de450 | 0 | About 33,000 answers of TimeToLive, whose peak rate fell to a half or a third in one run |
| Fixes of the migration, 672de450 | 0 | Few runs. A dark leader of etcd still cost 42 leases of 360, against 171 before |

Changed tests: `renewUntil` is looser, as it excuses a sync of a third of the TTL that the test itself measures. Its reviewer accepted that, and asked for each excuse to be logged, which is not done.
`TestLeaseKeepsItsAgeWhenTheLeadReturnsToAVoterThatWasAway` would pass a broken build if the lead returned half a second later than it at times does.
The test of a lone member claims less than it did, and that of forked disks in a promotion no longer covers `join.choose`.

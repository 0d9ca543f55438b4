# Tests that changed with cluster version 4, checked afterwards

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

Jobs, epochs, the proof of a disk and the end of rolling upgrades from the first two releases replaced several mechanisms at once.
Since `9055fe2`, 63 test names had gone, and about 130 files of tests and test rigs had changed. A model that wrote none of it read
the whole difference beside the reasons given for it. It asked what [the earlier review](test-changes.md) did: could a wrong server pass
now that failed before?

No limit, timing or seed of an older test had been changed to hide a fault. The losses were of two other kinds: a file was deleted with its
mechanism though one of its tests was about something else, and an unchanged test stopped reaching the code that it was written for.

## Weaker, and restored

None of these showed a fault in the server once it was back.

| Change | What could have slipped through | Now |
|---|---|---|
| The scenarios of long commands run at version 4, where there is no barrier | A stale read during an upgrade. A leader of the third release still gives read indexes from before a long command | `TestLongCommandThatAnUpgradedFollowerHasShownIsInAnOldLeadersReads`. With `Barrier.Lift` emptied, it gets the stale read |
| `TestLogRenewsOnlyForThoseWhoMay` went with the forecast, whose file it shared | A keep-alive that renews another user's lease | It is back, unchanged |
| The tests of the reserve of sessions went, and a unit test signs a token by hand | A mistake that the test and the server share, which would end tokens that the third release gave out | `TestTokenFromTheReserveOutlastsAnUpgrade` gets one from that release. It fails if signatures are ignored |
| Every voter now has a counter, and a copied disk kept it | A copy that its files no longer show, since the counter exposes it first | `RestoreCopy` of real processes deletes the counter, as `RollBack` does. The simulator's keeps it |
| The window's test lost two assertions | A write that waits for room at a deposed leader, and an expiry that waits behind writes | A test for each |
| Three scenarios of mixed builds went with the older releases: a missed move, a missed removal, and holders whose streams predate the upgrade | The same troubles beside the third release, which knows nothing of proven disks | They run against that release |
| Two tests of keep-alives behind a huge expiry were merged at the smaller size, 100,000 keys | An expiry that is over before the first keep-alive | 500,000 keys |

Deleting mechanisms also left the manual naming four tests that had gone, and five known issues that were fixed, until their author
got to it. Package `knownbug` now tests both.

## Narrower on purpose

| Change | Why it stands |
|---|---|
| Five set-ups and two of the simulator's stories run `swapline resume` | A bare majority of unproven disks now waits. Where the loss is only the story's starting point, what follows is asserted as before |
| A first voter that outgrew its peers and trimmed its log stands off, and does not give way | Neither side can be shown right. It must serve nothing, where the old test was expected to fail |
| A bare file from a crash is refused, and a bump past the clock needs `--ahead-of-clock` | Each was a loss or a repeated revision. The refusal and the option are both tested |
| `accept` is given `--give-up` | Without it the founders wait, and the tests would pass without comparing any disks |
| Every fragment has the header of the whole response | That is etcd's behaviour. The test now names the exact revision |
| Tests of the forecast, the reprieve, the noted runs and calls to the first two releases were deleted | They tested the inside of code that has gone. The scenarios of the promises stay |
| An expiry waits for room, first in line, and a write can wait ten minutes for jobs, not one | The window now bounds every kind of command, and a job over a full store takes minutes |

## Narrower at a cost

In three cases the third release did better. Each is now a known issue, with a test that is expected to fail.

- A wrong address that an older release saved can stop another store: `TestWrongAddressFromBeforeAnUpgradeStopsNoOtherStore` was deleted.
  The rule that spared that store also let an emptied first voter go on answering.
- During an upgrade, a huge lease that runs out under an upgraded leader ends only at version 4.
- During an upgrade, a login at an upgraded replica waits for an old leader's long write.

An upgraded leader also refuses a huge write until version 4, so that half of `TestLeasesOutliveALongWriteDuringAnUpgrade` can pass with no long write.

## The simulator

It is new, and three things in it were changed after a seed failed.

| Change | Verdict |
|---|---|
| Seeds with logins dropped *a replica does not freeze*, for a read that waited 558 ms | Too wide: it excused a freeze of any length in a third of the seeds. The wait has been mended, and the whole verdict is back |
| `wrong-volume` runs only on sound links | It stands. To its peers, a copy that starts while the original is cut off is a moved volume, which they must take. `TestClusterOutlastsACopyThatStartsWhileItsOriginalIsCutOff` now has that case |
| On slow hardware one write in 16 is a job, and not one in 4 | It stands. That share is the harness's own exaggeration, and no promise is judged less |

## As strict

The tables that moved to package `epoch` and to `join` have the same rows. The renewer's and the health monitor's tests have the same
or exact times. The torture harness was split for the simulator with the same faults, weights and waits, and it gained lost counters,
small jobs and more ways to lose a right. Tests that edited source text use package `trouble`, with the same hooks.
The fleet's proxy starts lying only after the join, and each lie must still be caught by its own message.

## A second review, from `5c8536a` to `c596942`

Another model, which wrote none of these changes, read the difference in the same way. No test was deleted, and no limit, timing or seed was loosened.

| Change | Verdict |
|---|---|
| `TestLeaseOfThreeSecondsOutlivesTheMoveOfItsOnlyEndpointFarAway` became a known bug | Weaker for a while. The fault was then mended, and the test is as it was |
| `TestALeaderThatWasRevertedWithItsMemoryFeedsNoReplicaOfItsLostWrites` is an ordinary test, with a real store's history | Stricter. What remains of the bug, after the log is trimmed, has a test that is expected to fail |
| The simulator judges freezes in seeds with logins | Stricter |
| `TestHistoryCoversTheFileAndTheLogsUncommittedEnd` expects a digest | Stricter. The epochs and indexes are the same |
| The test of metrics covers the dashboard, and matches whole names | Stricter |
| `--wal-dir`, `--pre-vote` and `--unsafe-no-fsync` are no longer expected to be refused, and `ETCD_CLIENT_CERT_AUTH` is read | The product changed on purpose. Refusals are tested with other flags, and `TestTuningIsNoticedAndDangerIsRefused` tests notices |
| `TestEveryFlagOfEtcdIsKnownByName` looks each flag up in the table, where it used to have each refused | A little narrower: it shows that every flag is known, and only samples show what then happens |
| `TestInspect` compares `largestPut` with itself | As strict for the older fields. `TestFreezingEtcdAndConfirmingItsLastState` expects the new one's exact value |
| Every scenario is behind a tag | All still run in CI. Those that had no tag no longer run with the race detector, which reached their clients but not their servers |
| CI gives each test on processes four cores to itself | No assertion changed, but chance contention no longer exercises them. [One loss](../bugs/long-commands/steps-crowd-out-keepalives.md) showed only on shared cores |
| Helpers and calls in raftnode, the renewer, the overlay, the load client and the test of Kubernetes | As strict: renames, moves and new signatures |
| The simulator's operator logs in afresh before it watches, and fails if the watch is refused | Stricter. An idle token may rightly end, and the refusal used to go unnoticed there |

One unchanged test has become tighter by accident. An expiry now gives its 0 at once, so `TestExpiryOfAHugeLeaseHoldsUpNoOtherOnAStreamThatKeepsItsOrder` makes one turn,
and allows its answers about 50 ms. It failed once, at 59 ms, with three other tests on its cores.

# Changes to fault tests, checked afterwards

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

A fault test that fails is never loosened. Where the test itself was wrong it may be replaced by one as strict. Each such
change in the history was reviewed by a model that had not written it, with one question: could a wrong server pass now
that failed before?

## Weaker, and restored

| Change | What could have slipped through | Now |
|---|---|---|
| `921c0b6`: a torture run waits until a joined member's own `Status` says that it votes, besides the member list | The very bug that this commit fixed. A list that names a learner as a voter no longer led the faults to take the next disk | The faults go by the list alone again, as an operator does. The scenarios, where the wait is an assertion, require both |
| `ad4326f`: the differential test finishes its watches before auth is disabled | A watch that ends, or misses an event, when auth goes off. The change itself is right: auth is enabled again at once, and there the two stores differ on purpose | `TestWatchOutlivesAuthAgainstEtcd` keeps one open across the change |
| `9f127df`: `TestTricklingTransferIsAbandoned` waits for one ended fetch, and not for one more | A receiver that never gives up, if an earlier attempt had been refused | It waits for one more, and keeps the added check that nothing was installed |
| `9f127df`: the test of leading and donating after a crash wipes the lagging replica and starts all three | A fault in one replica that must do both, with no third to help. The old test was wrong: a restart shows more of the log, so no file was needed | The old story is back beside the new one, with a gap larger than a segment |
| `6b9f75b`: the power-cut run draws `broken-rejoin` in place of `wipe` | Little, but a plain wipe was no longer drawn | It draws both |
| `388ab6e`: the time to heal grows with the file | A slow recovery, after a run had missed the limit | `cf5c361` had already undone it |
| `921c0b6`: the watch scenarios resume a stream that ends | A server that ends a plain client's stream | `865ac07` had already undone it |

## As strict

**The divergent log (`2964866`).** The crash scenario used to get its uncommitted tail from real writes, and then from
1,000 empty entries written offline. We expected that to be weaker, since applying an empty entry changes nothing. To
find out, we broke the server so that a restart keeps a log whose term disagrees with the installed file, and ran the
scenario's 30 cases once with each setup, on a busy machine.

| The tail | Cases that failed |
|---|---|
| Real writes, as at first | 1 |
| Empty entries | 5 |
| Writes of a key that the checks forbid, written offline | 3 |

So the guess was wrong: an empty entry takes the place of a real one, and the replicas differ. The counts depend on a
race with the leader, and do not rank the three. The third is kept, because it would also show a tail that every replica
had applied alike.

**`TestClientThatDoesNotReadIsNotReadFrom` (`55c80e3`).** The flood now stops before memory is read. The limit is still
4 MiB, reading must still stop while the flood runs, and the connection is still open at the measurement, so all that
the server holds for it still counts. Only the client's garbage has gone.

| Change | Why nothing is lost |
|---|---|
| `921c0b6`: waits are short once something is on record as stuck | The run has failed by then |
| `921c0b6`, `18c740d`: the tests of an empty voter and of a second process were deleted | Each was a duplicate. `TestForgetfulVoterCannotOutvoteASavedWrite` and `TestSecondProcessIsRefused` run in CI |
| `f6b0f03`: an overloaded server is expected to answer `ResourceExhausted` | The server's answer changed, and the test still names one code |
| `ef39339`: the stories of the three failures wait for the old file's removal a step later | Every check is still made |
| `d2939f3`: one try at defragmenting may take the whole minute, and not 3 s | The minute is the limit, and it is unchanged |
| `TestCopiesShareOneLoadAndMerge` also cuts its paused replica off | It failed on two starved cores for want of an install. Raft's window of 1,024 appends, waiting in the socket, can cover the 1,200 writes of its outage. It must still see an install |
| `8331fdd`: deletes of unknown outcome are matched to revisions exactly, and not greedily | Each revision still needs a request of its own, sent in time, with exactly those changes. `1c98059` added doctored histories for the last two |
| A halved file is cut at half of its written part | It cuts at least as much as before, and an install is still required |
| `7267406`: etcd is asked with the sort order spelt out | It removes an allowed difference |

## Narrower on purpose

The differential test allows two differences (`35c5b96`), and draws no backward range for a restricted user (`3b7893f`)
and one end for each permission's key. In each case etcd's answer is an accident, and [the API page](../../docs/reference/api.md)
lists it.

The torture runs under `go test` have always dropped one verdict, *a replica does not freeze*, because other tests can
starve a replica. `swapline torture` keeps it.

## The last changes, checked a second time

These had had no second review. A model that had not written them checked each.

| Change | Finding | Now |
|---|---|---|
| `e14d67e`: a torture watch draws its start before it checks that the run is not over | As strict. A server broken so that watchers stop catching up after revision 1,500 still fails `TestTransferSurvivesInterruption` | Unchanged |
| `e14d67e`: the overload scenario runs alone | Same flood and assertions, but more CPU for the servers, and nothing required that they were overloaded at all. They are: 16,000-79,000 writes were refused in four runs on two and six cores | It fails if no write is refused |
| `e14d67e`, `fc44ae3`: CI runs steps and packages one at a time | No test, limit or load changed. Tests no longer starve each other, which none relied on | Unchanged |
| `c88681f`: a halved file is cut at half of its written part | Cutting more is easier to notice, not harder. The old cut could take only the last pages, and no other test did | The backend's damage tests have a file that is one byte short of its last page |
| `00b0f74`: the merged benchmark's replica is cut off as well as paused | As strict. `TestPauseForcesAnInstallWithTLSAuthAndAReadReplica` keeps the plain pause | Unchanged |
| `39ac21a`: a closing check with no answer fails a gate, and is no longer a wrong answer | **Weaker.** `bench step` looked only at wrong answers to call a load held steadily. And the watchers were then not checked at all | `step` requires the answer, and a skipped event is reported either way |

## Changes made while the large swap was mended

Every change to an existing test, to the harness or to CI after `80e89cc` was read by a model that had written none of them.
No limit, load or seed of a fault test was loosened, and no test was deleted.

| Change | Finding | Now |
|---|---|---|
| `621e0c1`: the crash scenarios and the stored samples restore and accept with `--keep-revision` | **Narrower.** They test what they did before, but that is no longer the default, and no crash test raised the revision | `TestPowerCutWhileTheRevisionIsRaised` cuts all three founders at eight points |
| `2327d6f`: `TestWatcherThatOnlyTheLogCanServe` no longer expects a newer watcher's event first | **Narrower on purpose.** That watcher now waits with the others while the log is moving, or for 3 s if it is not. Every event is still required | Unchanged |
| `1ebf5a0`: the benchmark counts an event that never came as late, and as wrong only if its watcher was told of a later revision | As strict. A late event fails a gate of its own, and `step`, the demo and the survey all refuse it. Progress no longer counts as having heard a broadcast, which is stricter | Unchanged |
| `091f19d`: the backend's model defers from one spared leaf, and uses buckets 5-7 | As strict. Buckets above 7 are now twins. A leaf that cannot wait still takes the old path | Unchanged |
| `452b010`: a replay is expected to take four times as many passes | The pass is shorter. The count is still exact, and no revision may be split | Unchanged |
| `015fb41`, `e57814f`: new tables in `TestOnlyLastingOverloadIsRefused`, which counts a pass that refuses any kind of call | The policy changed. A pause must still cause no refusal, and the counts are still exact. `TestInlineCallsAreRefusedLast` holds which calls are refused | Unchanged |
| `e707de3`: the test of a transfer's progress waits for the first piece | As strict. Pieces are now written by another goroutine, and the same figures are required | Unchanged |
| `d5046be`: budgets are tested without setting the runtime's limit | Slightly narrower: nothing tests the one line that reads it | Unchanged |
| `75ad385`: a past read may take 19 lookups, and not 150 | Stricter | Unchanged |
| `0870242`: the proxy tries likely descriptors first | It still searches all before it gives up, so a partition cuts the same links | Unchanged |

The rest follow a changed signature, or move code between helpers.

**The fault runs did not reach the new storage code.** With a server broken so that a read of one key ignores deferred
entries, 15 s of plain `swapline torture` passed. With a ballast of small values, deferred entries were in 31 files at their
power cuts, but spared garbage in none: no replica stayed up for the few seconds that make it count as busy.
`TestPromisesHoldWithDeferredEntriesAndSparedGarbage` (`6d4c173`) rests between faults, and fails unless the cuts find both.
Its ballast, rate and rest catch the broken server in the first second.

**`35b25b8`, a recording starts from the store's own floor: as strict.** Only `torture record` asks for it, before the history
begins. "Compacted" is then allowed below that floor alone, and an answer from below it is a breach. Doctored histories hold both.

## Changes made while overload and a full network were mended

Every change to an existing test, to its clients or to the harness after `b9ed5fa` was read by a model that had written none of
them. No limit, load or seed of a fault test was loosened. Three changes let a wrong server through, and each gap has a new test or gate.

| Change | Finding | Now |
|---|---|---|
| `216baf8`: the lean client makes no call until the server's settings arrive | **Weaker.** A machine that has not been greeted sends its reads over another's connection, so a server that is slow to accept was in no figure and no gate. The commit before had just made accepting give way to reads. The stock client always had this gap | The benchmark reports the time from a dial to its greeting (`3ac4dbb`). A gate holds it to 500 ms, timeouts included (`beb7d78`). It is not added to a read's wait, so figures for a crowd that reconnects cannot be compared across this commit |
| `de8f64e`: live entries are not compressed on loopback | **Narrower,** with no test changed: every fault test runs on loopback. Before it, a server that corrupts what it unpacks failed 10 s of `swapline torture` | `TestEachRunOfEntriesArrivesWholePackedOrNot`. Under faults, only the [promise check](promise-check.md) covered live entries, and only until `f608fd3` stopped compressing under TLS |
| `690dd5c`: the test of overlapping batches has a round trip of three spacings, and not of a hundred | **Narrower on purpose.** Batches now leave less often on a long trip, and alone this test would pass a batcher that stops at three in flight | `TestBatchesLeaveLessOftenAsTheirTripsLengthen` fails one that stops at 3 or at 50 |
| `8131d17`: the fixture of the three failures asks for its defragmentation before its compaction | As strict. It still requires both to be half done, and two more queued. Four broken servers failed it before and after: one that never ends the old flusher, one that publishes its late flush, one that forgets the queued defragmentation, and one that counts the new file as swept | Unchanged |
| `1e5c2fc`: the tests of a hasty search become those of a search that is cut short | As strict. The haste is gone, and a search that concludes from the voters that it has heard so far still fails. For a while none covered a search that leaves a voter out | `e079eec` added that case |
| `c874246`: the full replica in a search's test says that it is current | As strict. A search no longer goes below one that is behind, which has a test of its own | Unchanged |
| `03d2e69`: the test of stalled handshakes counts the turns of a new pool | As strict. It still stalls twice as many as there are turns | Unchanged |
| `f3e99a5`: the benchmark's 500 ms gate also judges the steady stretch | Stricter | Unchanged |

The rest follow a new name or signature, or add cases.

**The fault runs did not reach the rounds that skip their upstream.** A server broken so that such a round takes its own applied
index passed 60 s of `swapline torture`, which has too few reads and read replicas. A full network was reached only by chance.
`TestPromisesHoldWhenRoundsSkipTheirUpstream` and `TestPromisesHoldWhileEveryLinkIsClogged` (`bd2eebb`) check a recorded history, and fail
unless the metrics show that state. The first catches that server, and the second one that answers from its own file when congested.

### A speckled file that was blank

`TestEachBadDiskHealsByItself` failed once: its victim was killed before its first flush, and no install followed the speckling.
`93dd1c0` has that one case wait until the file holds 1 MiB. No limit changed, and an install is still required.

**The test was wrong, and the repair is narrower.** A flip in each kilobyte can miss all that matters in a blank file, and a
replica that then serves rightly owes no install. But that scenario no longer speckles a blank file. Flipping each bit of one in turn gave no wrong
answer, and found [one flip that a replica never recovered from](promise-check.md#a-flipped-flag). That was not this failure, in which
the replica went on serving. `1694517` fixed it, and added it to the backend's damage tests.
`TestFlipsInABlankFileAreFoundOrHarmless` (`f9a5d91`) now closes the gap in the backend: 2,436 flips in 2 s, each followed by a start, a write to
every bucket and a restart. Without `1694517` it fails on that one flag. A first draft, which flipped one bit of each byte, missed it.

## Changes made for slow upstreams and the first seconds

A model that had written none of them read every change to an existing test or to the harness after `ec4d12f`, other than its own renaming. It broke no
server to try them. No limit or seed of a fault test was changed.

| Change | Finding |
|---|---|
| `1fe944d`: scenarios, `torture` and the tree's tests hold each voter to four downstreams | As strict: that was every voter's limit, and the trees stay as deep. But **no fault test runs the default of a large voter,** which is 8 or 16 |
| `9303226`: each compare-and-swap in `torture` has a twin that only compares | Stricter. It takes no random draw, so seeds keep their requests and faults |
| `c8a39f0`, after three mixed runs failed: a comparison that may be stale no longer sets a floor for later reads | **The checker was wrong:** an upgraded replica may answer it from a peer. It is looser only under `--stale-compares`, which is off by default. Such a comparison still may not go back |
| `3f75a2c`: the proxy can hide a node's end | Unchanged unless a test calls `Vanish` |
| `3b1ea4d`: the test of what is worth packing moves to `peer` | Stricter: it also unpacks |
| `edb0f08`, `319f44f` | They add checks |

## Keys-only reads give the lease

The model in `state/model_test.go` expected a lease of 0 in a keys-only reply, as etcd 3.7 gives. It now expects the key's lease. The
differential test asks etcd 3.7.4 for the values and drops them itself, so it still compares every other field, and now the lease too.

## A watch that loses its permission

`TestRevokedPermissionEndsItsWatcherBeforeTheNextEvent` expected a cancellation [that clients ignore](../decisions/watches/watches-and-rights.md).
`TestLostPermissionEndsTheStreamBeforeTheNextEvent` replaces it. It still allows no event after the change, directly or through a swap, and tries five ways
to lose a permission instead of one. That the stream's other watcher goes on is now checked with the real client, in
`TestAuthChangesReachOpenWatchesAndSurviveASwap`, which also demands the error where it accepted any end.
`TestEnablingAuthEndsAnonymousStreams` expects another `Unavailable` error, since the old one is gone.

## Founding and accepting

| Change | Why it is as strict |
|---|---|
| `TestMajorityInDoubtWaitsForAnOperator` requires the replicas to exit | They used to wait. It still fails on any answered read, and now requires the command from all three and not from one. It no longer tries a write |
| The crash scenario "founding from an older backup" accepts its disks after restoring them, and is "founding from an older disk" | Unequal restores now [found nothing](../decisions/membership/one-history.md#ranking-disks). The victim still has to set its disk aside, at the same steps |
| "Accepting a doubted disk" attacks nine removals and two writes of the identity | Stricter: files are now removed one by one, and the identity is written twice |
| `TestNoRevisionRepeatsInANewCluster` also restores with `--bump-revision` | Stricter |

## A read replica changes cluster only on answers

`TestOnlyMostVotersProveThatTheClusterWasFoundedAgain` (follow) tested the rule that strangers outnumber the voters who answer, which was the fault. It keeps its
three cases under the new rule, and adds four in which the replica must stay. `TestASearchCutShortAtASilentVoterConcludesNothing` and
`TestASearchThatAvoidsAVoterConcludesNothing` guarded two exceptions to the old rule. A search no longer concludes anything, so they are gone, and the cases with silent
voters cover them. `TestACrowdOfReadReplicasLeavesALabelForANewMember` (peer) now also has the crowd make calls.

## The quota, the retention and the audit

| Test | Change |
|---|---|
| `TestTheSpaceAlarmComesAndGoesByItself` | It raised the alarm with history under the defaults, which is the fault. It now sets a retention of 0, and checks the same. `TestLiveDataRaisesTheSpaceAlarmAndDeletingItIsEnough` does so under the defaults |
| `TestAutoCompactionKeepsWhatWasAskedFor` | It expected a retention by count to compact within seconds, which is the fault. It now uses a period, and also checks that nothing goes early. The exact count is checked on a simulated clock, by `TestRetentionKeepsWhatWasAskedForAndATenthMore`. **No real process is seen to compact by count,** as that takes five minutes |
| `TestAReplicaThatDiffersFromTheMajorityIsReplaced` | Replaced by `TestOutvotedReplicaIsReplacedItsDiskKeptAndNobodyStopped`, which has all its checks, twice over. It also allows no write to fail for the alarm, and requires the kept disk |
| `TestOverloadSparesRaftAndKeepAlives` | Unchanged, but its retention by count no longer compacts within the run |

## The present

| Change | Why |
|---|---|
| `TestEtcdctl` no longer expects `endpoint health` to pass on all five in mid-swap | That was [the fault](../decisions/swap/one-present.md#health-checks). It now requires a failure on the replica that fetches, a pass on another throughout, and a pass on all afterwards |
| The launcher's `Node.Status` reads the status page when the call is refused as unavailable | A replica that was restarted without a leader now refuses that call. Tests that ask it for its index or term keep their assertions |
| The checker holds serializable reads to every reply and event of their replica, and watch headers to what was delivered | Stricter. `--stale-replicas` gives the former check, and only the test with the first release sets it. In the checker's own story, one watch's header was lowered, and one case needs that flag |
| The differential test lowers the header of etcd's answer to a watch of the past, to the revision before its start | The difference is intended. The header is still compared exactly |
| `torture` pings by asking after the health of an unknown service | The plain check may now wait for a read round. A slow ping excuses slow reads, so this keeps the check as strict |
| `torture` has one more client, which changes rights | It is started last, so seeds keep their other requests |

## Damaged disks

| Change | Why |
|---|---|
| `torture` fails on a member ID that changes without a spoiled disk | Stricter. [Healing hid a destroyed file](../decisions/storage/believing-damage.md#a-failed-sync) |
| For a read replica, that check goes by the identity of its `log/marks` file | It failed 2 runs of 12 wrongly: a read replica draws a new ID at each start, and may save it later. The file is replaced exactly when the disk is set aside |
| After `damage`, the victim also gives a backup | A defragmentation no longer reads the whole file, and the fault counts on all damage having surfaced |
| The simulated disk never saves what a failed sync dropped, unless it is written again | Stricter, and what Linux does |

## Format 3

| Change | Why |
|---|---|
| The tests of twins, sparing, the sweep's pace, splitting, bbolt's shapes and the blank file's pages are gone | So is what they tested. Package `btree` flips a bit in every byte, and loses and misplaces every write |
| `backend`'s harms are a flipped value, a lost write, a misplaced write, a cut, and zeroed roots or manifest | The others named parts of bbolt's pages. Each test still requires the error, the report, and no wrong answer |
| The two tests of an unchecked file, torture's hung check and `health`'s test of it are gone. `TestLostWriteIsNeverBelieved` is new | There is no wait for a check. The new test reads from the moment of the loss, on a running replica too, which the old ones could not |
| The two tests of a defragmented copy that races a snapshot became one | There is no copy. It requires that a defragmentation after the commit point leaves the snapshot in force |
| In the three failures, the flusher is held in a sync, not on bbolt's lock. The replica is restarted first, and a donor is closed once it has given its image | The hook needs a file that was opened. The donor's sweep allocated while the reads' allocations were counted, and failed that limit twice; the limit is the same |
| `TestBackupThatStopsReading…` became two | One pin can now hold at most one file, and may. Several may not |
| `TestFreePagesAreNotSent` compares with the donor's file before the deletion | An image has no free pages to compare with. The limit is the same eighth. It first failed for a real fault: deletions waited in buffers for ever |
| `TestHistoryGoesOldestFirst…` writes 75% of the quota, not 69% | It passed 70% only by bbolt's padding. It also needed a flush within a second, which small files keep |
| `TestAddressSpaceTooSmall…` is gone, and the swap runs under the smaller limit | Nothing is mapped, so that limit no longer needs a refusal |
| `TestRollingUpgradeUnderLoad` takes a replica back on an empty disk | The first release cannot read a converted file. The test also requires that it exits and says so |
| The crash points follow the new steps, and add the conversion. A large file is retired after an install | A defragmentation no longer replaces the file |
| The crash scenario of a defragmentation repeats it, up to twenty times | It failed once because its one defragmentation had nothing to cut off, so the step was never attacked |
| The snapshot tests' scripted receiver can resume | A donor refuses one that cannot, as it runs the first release. That refusal is tested |
| The samples of format 1 are gone, and a backup of format 2 takes the place of one | Format 1 was never released |

## Reports of health

`TestReportOfAnEarlierVersionSaysNothingIsLate` (raftnode) cut two bytes off a report, which no longer gives an earlier one. `TestReportsKeepTheFirstReleasesLayout`
replaces it, and spells out the first release's bytes in both directions. It still tries the report that ends before its delays.

## One memory budget

| Change | Why |
|---|---|
| `TestUnfinishedRequestsStayInsideTheBudget` (rpc) expects `ResourceExhausted`, not `Unavailable` | `Unavailable` tells a writer that the outcome is unknown, and this request had no effect. The limit on memory is the same |
| `TestViewsThatHoldTooMuchMemoryExpireAndNoOthers` (backend) replaces `TestCrowdOfStalledScansExpiresAndACheckpointDoesNot` | The old one required the fault: that the oldest of 16 views ends, though none held an overlay. The new one bounds the bytes that 40 views hold, and still spares a checkpoint |
| `TestRepliesThatAreBuiltWholeWaitForMemory` (state) replaces `TestLargeReadsTakeTurns` | Turns are gone. It has the same 100 readers of 5 MiB, and bounds the replies by the pool |
| `TestPiecesAddUpToTheRangeWhateverIsWrittenBetweenThem` (state) replaces "a stream adds up to the range" | The function that it called is gone. It tries 300 random requests in place of six, with a write after each piece |

`TestPermissions` no longer calls `MayObserve` and `MayAdminister`, which are gone; it makes the same checks with requests. `TestSpanSet` now checks a union of
sets, and backward ranges too. The test of what is worth packing gave its stub connection a local address.

## Long commands

`TestDeletionThatWouldNotFitInMemoryIsRefused` is gone with the refusal. `TestHugeDeletionStopsNoReadAndTakesBoundedMemory` deletes as many keys under the
same limits, in one call that must succeed, on three voters and a read replica.

## The review of everything since the first release

A model that had written none of them read each change to an earlier test, and to the checker and `torture`, from `16c61bb` to `3166b70`. It broke
no server to try them. The reasons above are true, and no limit or seed of a fault test was loosened. Four tests had become weaker. The reviewing model wrote
their repairs, so those have had no second check.

| Change | Finding | Now |
|---|---|---|
| The torture run with a large index no longer looked into the files at its power cuts | **Weaker, and not recorded.** It asked only that the cleaner had run, which its defragmentations ensure | It fails unless the cuts find buffered changes and dead records. In one run, 17 files had each |
| `TestOverloadSparesRaftAndKeepAlives` no longer compacted | **A lighter load** | It keeps one second of history, and fails if nothing was compacted |
| `TestSparedValuesAreRemoved` went with sparing | **Weaker.** Nothing else tried erasing through the state machine | `TestCompactedValuesLeaveBackupsAndThenTheFile`, which also reads the file |
| `TestMajorityInDoubtWaitsForAnOperator` tried no write | **Narrower** | It tries one on each replica until they have exited |
| `35275a3`: the tests of laps and lines moved to `serve/admit`, with new tables | Not recorded. The policy changed: reads are refused after 300 ms of lasting overload, not 1 s. A pause must still cause no refusal, and the counts are still exact | Unchanged |
| `9edb05d`: a batcher that passes its batches on may linger | Not recorded. The case that forbade it has no linger now, since the policy changed | Unchanged |
| `torture` draws `lost-write` too by default | Not recorded. A seed gives other faults than it did | Unchanged |

No real process was seen to compact by count. `TestRetentionByCountKeepsExactlyThatMany` now sees three do so, in a build that keeps one second on top of the count.

### The engine, read by the same model

It found one fault. The system reports a dropped write only once, and the write-behind asks about the extent *before* the present one. The cleaner took that
`ENOSPC` for a refusal of its own write and went on, so the next commit named an extent that was not on disk. `TestWriteThatAFullDiskDropsIsNeverCommitted`
injects the error, and failed before the fix. **One way remains, from reading alone:** NFS can report an earlier dropped write as the error of a later `write`.
The extent would then be found as damage, and never believed.

| Check | Result |
|---|---|
| `FuzzManifest`, `FuzzPages` and `FuzzTable`, a minute each on a shared machine | No failure in 68,000, 184,000 and 411,000 inputs |
| `btree` with `-seeds 60`, and `btree` and `backend` with `-race` | Passed |
| A directory of the first release, killed with its sweep at revision 6,559 of 27,840. The file had 515 MB and 46,402 revisions | Converted in 2.9 s, to 283 MB, in memory. Hashes, counts and ranges at four revisions, 292,513 events and a lease's keys were those that the first release gave. So they were after a defragmentation |
| Flipped bits, and lost or misplaced pages, in a file of format 2 | Always damage or harmless. These are now tests |

## Stalled readers

`TestReadersThatStopReadingAreBounded` failed on format 3. It required that a stalled backup and scan be cut off, which they were only because one pin
grew bbolt's file by 2 GiB. One pin now holds one copy of the data, and the file stayed at 97 MiB, so both ran to their end. The test was wrong, and became two.
Each writes the same 4.5 GiB, under the same limits on the file and on memory.

| Test | Requires |
|---|---|
| `TestReadersThatStopReadingAreBounded` | The backup has its announced size, passes `Inspect` and is at the revision at which it began. The scan equals a Range from before it. The watch is checked as before |
| `TestOldestOfManyStalledReadersAreCutOffAndSaySo` | With 36 more stalled backups of 128 MiB, the oldest backup and scan end with `Unavailable`, and the newest backup is whole. The file reached 2,573 MiB |

## The second review

A model that had written none of them checked the four repairs above against `16c61bb`, and each change to an earlier test since `3166b70`. It ran the
four, and broke no server to try them. It wrote the tightenings below and the two tests of stalled readers, so it did not review those.

| Change | Finding | Now |
|---|---|---|
| `TestPromisesHoldWithALargeIndexAndABusyCleaner` | As strict: the same load, faults and duration. The cuts found 16 files with buffered changes, and 15 with dead records | Unchanged |
| `TestOverloadSparesRaftAndKeepAlives` | The load is restored. But a compaction of the writes before the flood met the new check | The floor must pass them |
| `TestMajorityInDoubtWaitsForAnOperator` | **Still narrower.** It asked the replicas in turn, and a request can wait until its replica exits. Of 42 writes added to see this, 36 met a closed port. The first release's test waited until each listened | Reads and writes go to all at once. In two runs of each of the two tests that share this, every replica refused both |
| `TestCompactedValuesLeaveBackupsAndThenTheFile` | **Narrower.** The old test defragmented with and without a restart, and the manual has none | It does both |
| `13c9664`: the watch package's stories wait for moved streams after the hub's tending has stopped | As strict. The wait follows every assertion | Unchanged |
| `544e469`: the test of a backlog also swaps in mid-stream, and is renamed | Stricter. It expects the same events in one request | Unchanged |
| The fleet's `play` names a victim, and can add watches | As strict. Earlier callers add none, and the victim only gets series of its own | Unchanged |
| `rpc`'s fixture names the fields of its listener | No effect | Unchanged |
| `e09ab01`: `btree`'s model also reads records through a window | It checks more, but drew from the workload's source, so **each seed gave other writes and harms** | It has its own source, and the seeds give what they did. The reviewing model wrote that |
| `e09ab01`: `TestPointReadsAllocateNothing` passes a window | As strict: the same keys, the same 1,024 bytes and no allocation | Unchanged |
| `793b3ef`: the forecast's test also checks what the timers were told | Stricter | Unchanged |
| `373a696`: `BenchmarkAged` repeats its opening | A benchmark, with no limit | Unchanged |

Another model then read those two tightenings, the one in `stopForAnOperator`, the source of the window's draws, and the two tests of stalled readers. Each keeps its load and its limits, and asks for no less than before.

## Forecasts past changes of rights

In the backlog's test, taking the holder's role away now leaves each of its keep-alives unsettled, where there used to be no forecast for anyone. None of that user's is answered early
in either case, and every forecast is still compared with applying. Seven cases are new. Another model read the change and its test, and found the test as strict.

## The backend's toy compaction

`TestFileIsCleanedAndShrinksWithoutBeingAsked` ran out of its 30 s under the race detector, in four runs of five. It was not stuck: the file was shrinking when time ran out.
Three quarters of its CPU was the fixture's own compaction, which began each step of 50 removals at the first record, and so passed over all that the same sweep had removed.
The real one keeps a cursor. The fixture now goes on from its last removal. It removes the same records in the same steps, and the test's load and limit are unchanged.
Another model read the change, and found every test that uses the fixture as strict as before.

## Identity and alerts

A model that wrote none of these read each change to an existing test.

| Change | Finding |
|---|---|
| `1b35477`: `TestWrongAddressInAnotherStoreStopsNoCluster` is no longer expected to fail | Stricter, with the same steps |
| `e8f5bee`: `TestRevertedFirstVoterThatWroteMuchAloneGivesWay` shares its body with a new test | As strict. `runWith` kills the voter, as the line that went did |
| `e8f5bee`: `NewWitness` has a third argument | As strict. Earlier callers pass false, and have their runs noted as before |
| `ea2cd06`: the troubled build's clock also reaches a founder's standing | No effect until a test moves that clock |
| `391230f`: `storetest.Stage` is split in two | The same steps |
| `141a4a1`: the count of failed fetches is there from the start | Only a comment changed in the tests |

## Progress before a move

`95ade05` let `TestLosingTheLeaderEndsNoWatchAndFailsNoCallForNoLeader` pass over progress notifications. A model that had not written it found that a watch which ends or loses its event still fails the test.
But a notification that claimed the event's revision ahead of the event would have passed. The test now passes over only those below that revision. The reviewing model wrote that, so it has had no second check.

## Large values, pins and tails

Another model read the first three of these changes, and made the last two.

| Change | Finding |
|---|---|
| `TestCrowdThatReadsOneLargeValueIsServedInBoundedMemory` asks again on `Unavailable` for a large value, not on `too many requests` | As strict: one refusal is allowed, as before, and the load and the limits are the same |
| `TestALargeValueIsAnsweredOrRefusedIn500msWhileMemoryIsShort` runs on a fake clock | Stricter: it also checks the error, a transaction, and the answer once there is room |
| `TestAPeersFinishedScanSoonLosesItsPin` sleeps on a fake clock, where it moved the pin's time | As strict: the same interval, and now through the real timer |
| `TestWatchersThatListAgainDoNotDoubleASwapsMemory` had lost its mark as a known issue | It reached 1.99 times on two cores, so it has the mark again. Its scene and limit never changed |
| `useUpRoom` in `watch/huge_test.go` takes 128 MiB, not 32 | That is what now makes tails. The tests still count them |

## Cut-off endpoints, and tokens at survivors

Four tests of the state gained a report that ends the hearing, and assert what they did before. Three tests of known issues became ordinary ones, with more cases. Another model read them, and found each as strict.
The survivor's test has a TTL of 6 s in place of 8. Against the code before its fix, its read replica's case failed in 2 runs of 2, and its voter's case, which is a race, in neither.

## Replicas in dispute

`TestCopyOfAWrongFileDoesNotOutvoteTheRightOne` read the right value from the running replica, which now refuses by design. It requires that refusal of all three, and reads the value from the replica's file.
It restarts them together, since none could become whole in turn. It still requires that the right disk is kept and that both others are seen to differ. Another model read the change, and found the test as strict.

## Silent peers, trickling and freezes

A model that did not write these changes read them (`a222dbe`, `f6b7947`, `6a0a057`, `c080960`, `c3ce765`), and found each as strict as before.

| Change | Finding |
|---|---|
| The silent-peer test runs alone | The same load and limit, and a miss now fails it |
| Trickling passes 1 KiB at a time | Stricter: the same rate, and only the least rate may end the transfer. Other links pass what they did |
| Setups became shared helpers | The same steps and limits |
| Torture runs name the verdicts that they leave out | Earlier runs leave out the same one. The new excuse for starvation also applies to their limit on reads, but only within a silence, which that limit never counted |

## The crowd's scene in miniature

`TestScenesGiveRightAnswers/crowd` took the crowd for aimed if over half of all reads reached the victim. The crowd is closed-loop and the rest have a set rate,
so that share measures the machine: a loaded one gave 49.8%, and failed. It now requires that the victim gets more than its share of the paced reads, and that the others get
no more than the paced reads and the victim's refusals. The load and timing are the same. That is stricter on aim, since a crowd that is half aimed passed before.
It failed with the aim removed, and with the crowd removed. It also fails on a seventh of one core, where reads take seconds and the scene cannot be played.

## The silent peer's limit

`TestASilentPeerDelaysNoForwardedListByOver500ms` timed real processes. Its slowest list took 271 ms in 20 runs beside other load, but it failed 2 of 28 runs in which the test's own process was stopped for 350 ms about once a second.
A model that had not written it replaced it with two tests.

| Test | What it holds | Without the fix |
|---|---|---|
| The same name, in serve/read | The same 500 ms and eight lists, over pipes on a fake clock. It adds sorted lists, one to three silent peers, and whether each list is answered | Fails at 1.2 s, and also with 50 ms more patience |
| `TestAForwardedListDoesNotWaitForASilentPeersConnectionToEnd` | The same scene on real processes, with connections that last 10 s and a limit of 5 s | Fails, at 12.5 s |

The same model made the second check of two earlier changes.

| Change | Finding |
|---|---|
| `useUpRoom` takes 128 MiB | Needed: with 32 the test of tails makes none. `TestWatchersThatReplayAHugeRevisionDoNotEachHoldACopy` still fails if a lone watcher gets over 32 MiB |
| The leaderless test passes over only progress below its event | Stricter. A watch that ends still fails it |

## Reports during a transfer

`TestLogIsHeldForASilentPeerWhileItsTransferCouldGoOn` let 970 s of a transfer pass between two reports, which now counts as an absence. Its peer reports every second, as a real one does. The times and assertions are the same.

## Replicas that differ among mixed builds

| Change | Why it is as strict |
|---|---|
| `TestReplicaThatDiffersAmongMixedBuildsGivesNoWrongAnswer` waited for an answer from the wrong replica, and expected a wrong one | It requires a refusal, and right answers from the others. It now covers both releases and a read replica |
| `TestWhatOpensAndSettlesADispute` required that mixed builds open no dispute | That was the bug. The same two sets of ballots must now open one, and a replica with the majority's hash must not |
| Both rolling upgrades under load | They also require that no replica saw another hash |
| The set-up of `TestDisputeIsSettledByEmptyingADiskWhileTheThirdVoterNeedsAFile` became a helper | The same steps |

## Keep-alives behind a huge revocation, and at a cut-off replica

These were changed by the model that wrote the fixes. [A second check](#a-second-check-of-the-tests-of-keep-alives) follows below.

| Test | Change |
|---|---|
| `TestRevokingAHugeLeaseHoldsUpNoOtherOnItsStream`, `TestKeepAlivesAreAnsweredInOrderBehindAHugeRevocation` | They required a 0 for a keep-alive that is concurrent with the revocation, where [a TTL is as right](../bugs/long-commands/huge-revocation-holds-up-ordered-stream.md). The lease now expires, which still leaves its keep-alives waiting. The assertions and numbers of keys are the same, and the names say `Expiry` |
| `TestRevokingAHugeLeaseHoldsUpNoOtherOnAStreamThatKeepsItsOrder` | It was expected to fail. It now renews throughout the revocation and checks each answer's order. It has 500,000 keys, since a forecast takes 0.2 s of the 0.9 s that 100,000 took |
| `TestClientWithAFixedTokenReadsPromptlyAtItsOnlyEndpointWhileThatIsCutOff` | It was expected to fail. It also watches, runs for 8 s and not 5, and excuses one slow read for a busy machine. The bug gave six |
| `TestReplicaThatIsOnlyWaitingKeepsItsKeepAliveStreams` | Its stream says that it is Go's. Any other now gets a second, and would pass whatever the verdict |

## Tests of identity on a starved machine

Two tests passed 13 runs between them on one core beside 40 busy loops. Each failed when the replicas that it asks were paused for 3 s, although the product did right. Each replacement passes with that pause.

| Change | Strictness |
|---|---|
| `TestWrongAddressInAnotherStoreStopsNoCluster` failed on any refused read in 10 s. It now requires the right value throughout, and no contest in the log | A contest of any length fails it, also one between two reads. A refusal with no contest is tried again |
| `TestDisksOfTwoClustersAreNeverRanked` failed on advice to accept that was given while nobody answered. The old disk now starts with a fresh log and a long election timeout, so it waits for the answers | The same check of that run's whole log |
| `TestReadReplicaKeepsToItsFileBesideAClusterThatWasFoundedEmpty` gives the empty store another token | The same checks. With the same token it required [a bug](../bugs/inferred-identity/wiped-founders-ignore-a-read-replica.md) |
| `TestRestoredFounderWaitsForFoundersWhoseBuildIsTooOld` waits for cluster version 3 before its backup | The same checks. By reading, the backup could be of version 2 |
| `TestWrongAddressFromBeforeAnUpgradeStopsNoOtherStore` and `TestACounterFromBeforeManyRunsWithOtherPeersIsNotBelieved` are no longer expected to fail | Stricter: the first adds a restart, and the second has three times the runs and checks that sound counters pass |

A second, model-made check found each as strict for what it is about. The first now lets a refused read pass if no contest caused it, and its helper still fails on a contest.
The second failed on a build that was made to give that advice. The others were only read and run.

## Tokens in a long write

| Test | Change |
|---|---|
| `TestVoterThatRestartsInALongWriteRenewsLeasesOfTokenHolders` | A model-made check of its longer write: that is as strict, since the limit is the same and the end of the write excuses less. But a keep-alive that was never answered passed, before and after. It now fails, within the same 4 s. A restart took 0.3 to 0.6 s of those |
| `TestHolderWithNoLiveTokenLogsInWithinItsTTLDuringALongWrite` | It was expected to fail. It waits for the reserve before the write, repeats a login that is refused within the same 2 s, and also uses the token. A model-made check found it stricter: the limit is the same, a miss now fails it, and the case that the wait leaves out has its own test |

## A second check of the tests of disputes, silent peers and the crowd

A model that had written none of these changes made the check.

| Change | Finding |
|---|---|
| The tests of mixed builds, and both rolling upgrades | Stricter. The mixed-build test fails without its fix, and `TestBuildsHashAlike` with one number added to the hash. The two reversed cases required the bug |
| The hold's peer reports every second | As strict. It still fails if the time spent on a transfer is ignored |
| The silent peer's 500 ms, on a fake clock | Stricter on the reader and the peer protocol, where the limit is kept. A delay of under 5 s that arose only in the API or in the choice of helpers would now pass. The real scene met 500 ms in 5 runs of 5 |
| The crowd's aim | Stricter on aim, and less strict on size, on purpose: the victim needs 250 reads, where it needed about 800. In 23 runs on three busy cores it got at least 2,244, and the others 760 to 901 of the 1,000 allowed |

That model moved set-up of `TestDiskThatHealsInADisputeChoosesNoSide`, and the watch for a wrong answer in `TestReplicaOfAnEarlierReleaseThatDiffersGivesNoWrongAnswer`, into helpers. The steps are the same.

A model-made check of `TestVoterThatMissedTwoHealingsAndCannotBeDialledResumesWithThem`, which lost its known-bug mark: it now requires the saved value at all three voters, where it asked for any answer at one. It waits as long as other tests do, not 8 s.

## A second check of the tests of keep-alives

A model that had written none of those changes made the check. Its own changes, in the second table, have had no second check.

| Change | Finding |
|---|---|
| The two tests that now use an expiry | As strict. But `TestExpiryOfAHugeLeaseHoldsUpNoOtherOnItsStream` had never checked that the other lease's answers pass |
| `TestRevokingAHugeLeaseHoldsUpNoOtherOnAStreamThatKeepsItsOrder` | Stricter on order, with the same limit of half the time |
| `TestReplicaThatIsOnlyWaitingKeepsItsKeepAliveStreams` | As strict |
| The fixed token's one excused read | **Less strict:** a fault that delayed only the first read would have passed every time |

| Test | Change |
|---|---|
| `TestExpiryOfAHugeLeaseHoldsUpNoOtherOnItsStream` | The other lease's answer must come first, in one of two trials |
| `TestClientWithAFixedTokenReadsPromptlyAtItsOnlyEndpointWhileThatIsCutOff` | No read is excused. One of three trials, each on a new cluster, must have no slow read |
| `TestOverloadSparesRaftAndKeepAlives` | The same load and checks. If the term or the compaction is wrong **and** a replica has logged a stall of its disk, a second trial decides. The lease must live in both |

The overload test had failed once, with an election and no compaction, and the logs were not kept. On three cores it then passed 16 runs alone, and 14 two at a time, half of them on the build from before the detour.
Of six more with busy loops beside them, one failed for want of a refused write. Pausing the test's own process for 0.6 s, and with it the proxies, did no harm. What gave both signs was one stall of the leader's flusher for 7 s, and that on
the earlier build: the leader hands over, as it should, and has not applied the compaction. A stall gave the election on both builds. So a disk that was shared with other work is the likely cause. With a stall in
the first trial the test now passes, and with one in both it fails. A stall of all three disks for most of the flood can still fail it.

**The trials were taken out again,** since a second trial is a rerun. The overload test is what it was before them. The huge expiry's answers must pass at the first try, and the fixed token's test excuses no read.
That one now runs alone, because other tests' clients share its process. Each then passed 12 runs of 12 on four cores, while other work kept the other 28 and the same disk busy.

A model that had written none of this checked it. Each test is at least as strict as it was before the trials, and with them. The runs were on three cores of a busy machine.

| Test | Strictness | Runs |
|---|---|---|
| The huge expiry | It keeps the added check of order, with no second trial | 3 of 3 passed. In three more, the other lease's answer took 0.25 s at most, and the expiry 2.6 s at least |
| The fixed token | Any slow read fails it. One read, and then two trials, had been excused | 8 of 8 passed, beside other tests |
| The overload | Its file is byte for byte what it was before the trials | 12 of 12 passed alone, and 5 of 5 beside six busy loops. **2 of 5 failed** beside other scenarios on the same cores |

In both failures the same leader was elected again, and no stall was logged. Pausing the test's process, which carries the peers' proxies, for 1.2 s gave just that, and 2.2 s gave an election twice in two runs.
So the likely cause is that this process was starved for an election timeout. CI runs that test alone.

The fix that excuses a long write changed no assertion. Its fixture's new counter of applied entries stays at 0 in the older tests.

## Terms that count in millions, and reverted voters

| Test | Change |
|---|---|
| The harness in `cluster/raftnode` | `stand` and `inheritChange` mark the next term as chosen, so its tests keep their small terms. `terms_test.go` covers the choice |
| `TestVotersRemovedBeforeAnUpgradeAndRevertedTogetherStayOut` | It must pass, with a whole log and with a trimmed one. It writes 50 more keys, so that the log is trimmed |
| `TestFirstVoterThatFoundsAgainDuringAnUpgradeIsContested` | The survivor's settings no longer name the first voter, so that the client URL alone still decides |

A model-made check found the harness and the last test as strict as before. The second test's trimmed case ran with a whole log, so it now writes its keys after the upgrade and waits for the trim.
`TestFirstVoterThatOutgrewItsPeersOnAnEarlierReleaseGivesWay` shares its set-up with a new test, and is otherwise unchanged.

## Disputes: concessions, and read replicas that were away

A second, model-made check found these as strict as before. In the first, the longer wait is the fix's cost, and nothing else can end it: it fails without the fix. The scenarios passed six runs on two cores.
That check also changed one step of `TestRunningReadReplicasAreAuditedThoughAVoterDiffersAmongMixedBuilds`. Its set-up now waits for the wrong value, since a peer can give a read replica's first answer.

| Test | Change |
|---|---|
| `TestReadReplicaThatMissedTheAuditAfterADisputeResumes` | An expected failure that allowed 3 s. The fix first waits 10 s for a verdict, so it now waits for the answer, with the next audit an hour away |
| `TestWrongVoterAndItsCopyAmongMixedBuildsGiveNoWrongAnswer` | It first waits until both are in dispute, since an audit can come before the copy has started. It also requires that all keep their disks |
| The three tests that settle a dispute by emptying a disk | They create `concede` too, as an operator now must |
| `TestCopyOfAWrongFileDoesNotOutvoteTheRightOne`, `TestTwoThatDifferSaySoWhileTheThirdIsDown` | They share their first steps with the tests of healing, and so also wait for the dispute first |
| `TestJudge` | It compares the hash only if there is a verdict, since a hash can now be favoured without one |

**The Python script of lost rights** writes each line in one call. A second, model-made check found the same words, steps and limits, and the test passed 10 runs of 10 on two cores.

## Dropped replies, and the quota's steps

A second, model-made check found each at least as strict as before.

| Test | Change |
|---|---|
| `TestQuotaByTheManualsRuleKeepsTheRetentionThroughARestart` | It must pass, with the same load and limits |
| `TestNodesWriteAppliesOnceThoughItsReplyHasNoRoom` | It must pass. The old case is the first of three, and each checks the error too |
| `TestAWritesReplyIsNotDroppedForAnothersThatCommitsWithIt` | It must pass. The old case is the first of its sizes |

## A restore that fails

**`TestBadFilesLeaveOnlyTheMarkOfARestore`** was `TestBadFilesLeaveNothingBehind`, which required the behaviour that let a replica start empty. A second, model-made check found the same files and errors, and an exact listing of the data directory in place of an empty one.
It no longer looks at that directory's parents, which a restore that has begun must now leave.
**`TestForbiddenWatchEndsAtAVoterThatHasLostItsLinkToTheLeader`** is no longer an expected failure. It requires the same refusal, and waits for it as long as other tests wait for what must happen.

## Two waits that were added

A second, model-made check read both changes.

| Test | Change |
|---|---|
| `TestPowerCutWhileTheRevisionIsRaised` | It compares the replicas once more, after one has served. Its faults, limits and other checks are the same, so it is stricter |
| `TestRunningReadReplicasAreAuditedThoughAVoterDiffersAmongMixedBuilds` | Its set-up waits for the tampered value, where it required it of the first answer. No promise asks for a wrong answer. The value must still be seen before the audits begin, and every check after that is the same |

## Read replicas that answered before they had a file

`TestLogDamageThatOnlyAFeedMeetsIsReported` failed once in a full run. Its read replica had answered through its upstream, and was stopped before its first file came. So it returned for a file, and nothing read the damaged entry.
Its set-up now waits for the install, as do two others with the same gap, in `replaced_founders_long_test.go` and `audit_undecided_test.go`. No check or limit has changed.
A second, model-made check found all three as strict: each keeps its write, its read and all later steps, and only waits for more before its fault.

## Two tests that wait longer since their bugs were fixed

A second, model-made check took each fix out. Both tests now allow a minute, so neither would notice a slower answer within that. No promise sets a time for either.

| Test | Limit before | Without the fix |
|---|---|---|
| `TestReadReplicaThatMissedTheAuditAfterADisputeResumes` | 3 s, which is less than the fix's own wait. It now checks the value too | It failed in the one run |
| `TestForbiddenWatchEndsAtAVoterThatHasLostItsLinkToTheLeader` | 9 s, for the same refusal | It failed in six runs of six, so the longer wait did not let a moved stream pass it |

## A waiting watch with a token

`TestWatchWithATokenThatHasWaitedIsJudgedAfresh` moved from `watch` to `serve/read` with its rule. It checks the verdict, where it checked an argument, and fails without the rule.
Its case without a token no longer waits first. A second model read the change: the case with a token is as strict, and the other would not notice a watch that is judged more strictly than it needs.

## A login at a replica that has just started

`TestHolderWithNoLiveTokenLogsInAtAReplicaThatStartedInALongWrite` lost its known-bug mark. A second model read the change.
Its limit of 2 s is the same, the new wait for the leader's reserve comes before the write, and it now also renews at every voter.

## The hook for failed reads

`troubleHooks` has a new anchor in `ReadAt`. A second model read the change, and it injects the same fault.

[The changes that came with cluster version 4](test-changes-version-4.md) have a review of their own.

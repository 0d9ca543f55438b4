# 35 known failures of raft over a copy-on-write file, and what rules each out

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

The list was drawn from public bug reports of etcd, bbolt, rqlite, Consul and others before any code
was written. A name in *italics* is a check that the history checker applies to every torture run.
Tests are in the package named; `scenarios` is `internal/lab/scenarios`.

## The swap

| # | Failure | Here |
|---|---|---|
| 1 | Writes land in an unlinked file (etcd#20271) | Each generation has its own path and one owner numbers them. backend: `TestSwapLosesNoBatchToTheOldFile`, `TestDefragmentationCannotCommitAfterASnapshot`, `TestDefragmentationThatRenamesAfterASnapshotLosesToIt` |
| 2 | The old applied index is stamped into the new file (etcd#13930) | backend: `TestInstalledFileKeepsTheSnapshotsIndex`; scenarios: `TestTwoReplicasInstallAtOnceAndRestartThere`; *the applied index names the state* |
| 3 | Install and compaction deadlock (etcd#11817) | An install waits for nothing. backend: `TestSwapNeitherWaitsForCompactionNorInheritsIt` |
| 4 | A compaction straddles two files (etcd#4936) | Its cursor is in the file. backend: the test above, and `TestCompactionUnfinishedInTheSnapshotIsFinishedByTheReceiver` |
| 5 | An error after the point of no return (rqlite#2759) | backend: `TestFailedRenameLeavesTheOldStateInForce`, `TestCommitOfUnknownOutcomeStopsTheReplica`; crashtest: `TestCrashPoints` |
| 6 | A second snapshot deletes the first (etcd#18055) | A replica pulls one file at a time. backend: `TestSecondSnapshotLeavesTheFirstAlone`; scenarios: `TestTransferSurvivesInterruption` |
| 7 | An install stalls reads in proportion to the data (etcd#9771) | Nothing is rebuilt. backend: `TestSwapUnderScansStallsNoReadAndCopiesNothing`, `TestOpenReadsLittleOfTheFile`; *a read is answered or refused in 500 ms* |
| 8 | Derived state survives the swap (etcd#14648) | state: `TestNothingDerivedSurvivesASwap`; api: `TestAuthChangesReachOpenWatchesAndSurviveASwap`; scenarios: `TestLeasesFollowTheInstalledFile` |

## Crashes

| # | Failure | Here |
|---|---|---|
| 9 | A rename is not durable (etcd#22340) | crashtest: `TestCrashPoints`, whose power cuts drop unsynced directory entries |
| 10 | The log says new and the file is old (etcd#7628) | The file's own index decides. backend: `TestCrashAtEachStepRestartsOnTheOldStateOrTheNew`; crashtest: `TestCrashPoints`, which crashes recovery too |
| 11 | Snapshot, hard state and log are written out of order (etcd#11888) | scenarios: `TestInstallDropsADivergentTail`; crashtest: `TestCrashPoints` has an install over a divergent log |
| 12 | The file is ahead of the log's commit index (etcd#20426) | scenarios: `TestReplicasLeadAndDonateRightAfterACrash`; crashtest: `TestCrashPoints` cuts a sole voter's power at a flush |
| 13 | The applied index is not atomic with the data (etcd 3.5) | state: `TestFileHoldsExactlyTheEntriesUpToItsIndex`; *replicas converge* |
| 14 | Acknowledged before durable (etcd#14370) | crashtest: `TestPowerCutAtAcknowledgement`, `TestMinorityCannotAcknowledge` |
| 15 | Defragmentation's leftovers and failures (etcd#11613) | crashtest: `TestCrashPoints`, `TestFullDiskFailsOnlyTheDefragmentation`; backend: `TestBackendMatchesAModel` |

## Sending snapshots

| # | Failure | Here |
|---|---|---|
| 16 | A snapshot loop (consul#9609) | scenarios: `TestSlowTransferUnderWritesNeedsOneInstallAndNoElection`, `TestTricklingTransferIsAbandoned`. No test with real processes reaches the 2 GiB cap on the held log. |
| 17 | A transfer wedges, or starves heartbeats (hashicorp/raft#212) | The receiver pulls, on its own connection, and owes no report. snapshot: `TestCutTransferLeavesNothingAndARetrySucceeds`, `TestSlowButSteadyTransferOutlastsEveryTimeLimit`; scenarios: `TestTransferSurvivesInterruption` |
| 18 | The copy reads the wrong file, or is trusted unchecked (bbolt#1057) | backend: `TestCheckpointIsUnchangedByWritesDefragmentationAndASwap`; snapshot: `TestFlippedBitInTransitIsRejected`, `TestIntactFramesThatMakeAWrongFileAreRejected` |

## bbolt

| # | Failure | Here |
|---|---|---|
| 19 | One long reader freezes everything at a remap (bolt#378) | backend: `TestFileGrowsUnderAReaderWithoutARemap` |
| 20 | The file grows under a long reader (etcd#7944) | backend: `TestBackupThatStopsReadingCannotGrowTheFileWithoutBound`; scenarios: `TestReadersThatStopReadingAreBounded` |
| 21 | The free list is written at every commit (bolt#640) | It still is, but a commit comes about once a second and no write waits for it. backend: `TestDefragmentationReclaimsFreePagesAndTheirList` |
| 22 | Opening takes time in proportion to the file (bbolt#86) | backend: `TestOpenReadsLittleOfTheFile`, `TestColdFileIsNoticedAndFetchedBeforeItIsTouched` |
| 23 | Each read copies the buffer; replies are unbounded (etcd#12529) | backend: `TestPointReadsAllocateNothing`, `TestSwapUnderScansStallsNoReadAndCopiesNothing`; state: `TestLargeReadsTakeTurns` |

## Compaction and watches

| # | Failure | Here |
|---|---|---|
| 24 | The revision goes back (etcd#17780) | It is stored, not inferred. state: `TestRevisionAndFloorNeverFall`; *a replica never goes back* |
| 25 | A delete is lost at the compaction floor (etcd#18089) | state: `TestDeletionAtTheFloorIsStillReplayed`; watch: `TestDeleteAtTheCompactionFloorIsDelivered` |
| 26 | Watches break across an install (etcd#8427 and four more) | scenarios: `TestWatchesContinueAcrossAnInstall`; watch: `TestSwapKeepsAFutureWatcherAndCancelsOneInTheGap`; *a watch gets exactly its events* |
| 27 | A slow watcher skips events (etcd#17529) | watch: `TestStreamThatStopsReadingStaysBoundedAndSkipsNothing`; scenarios: `TestReadersThatStopReadingAreBounded` |
| 28 | Progress overtakes events (etcd#15695) | watch: `TestWatchersFollowTheModel`; *a watch gets exactly its events*, with progress asked for every 150 ms |
| 29 | Replicas decide one transaction differently (etcd#21432) | state: `TestReplicasDecideATransactionAlike`, `TestOversizedReplyDoesNotChangeTheDecision` |

## Disks

| # | Failure | Here |
|---|---|---|
| 30 | A torn log tail or half-created file (etcd#5230) | raftlog: `TestTornBatchIsDroppedWhole`, `TestEveryFlippedByteIsDamage`; lab/torture: `TestPromisesHoldWhenEveryKillIsAPowerCut` |
| 31 | A file system zeroes synced pages (bbolt#562) | The kernel's bug cannot be prevented, only noticed. backend: `TestDamageWhileStoppedIsFoundAtStart`, `TestScrubFindsDamageThatNobodyReads`, `TestDamagedFileIsNeverSent`; torture's `damage` fault |
| 32 | A wiped or rolled-back disk (etcd#13509) | scenarios: `TestForgetfulVoterCannotOutvoteASavedWrite`, `TestEachBadDiskHealsByItself`. One rollback leaves no evidence; `docs/guarantees.md` describes it. |

## Reads and leases

| # | Failure | Here |
|---|---|---|
| 33 | Stale linearizable reads (etcd#20418) | Every read round has a new ID, and none is retried. scenarios: `TestPausedLeaderGivesNoStaleReadAndEndsNoLiveLease`; *linearizable*, under pauses and links that hold bytes back and deliver them late. Duplicated raft messages are not injected. |
| 34 | A stale leader revokes or renews leases (etcd#15247) | Renewals go through the log, and an expiry names the one that it saw. scenarios: the test above, and `TestLeaderWithAStalledDiskEndsNoLiveLease`; lease: `TestRenewalAheadOfAnExpiryInTheLogWins`; *no lease ends early*, *an ended lease stays ended* |
| 35 | Leases never expire, or all at once (etcd#9888) | scenarios: `TestAbandonedLeaseEndsWhileLeadersKeepChanging`, `TestMassExpirySparesLiveLeases` |

Clock jumps are tested only for tokens, by `TestOneVotersWrongClockEndsNoToken`. Lease timers, raft's ticks and read deadlines use Go's monotonic clock,
and no read depends on a clock to be right. Only a token's expiry reads the time of day, and
[the revision after a restore](../decisions/operations/unsafe-defaults.md).

# The tests that changed since b933dafb, checked for strictness

**Status:** current, up to 77781e6a, and for the later commits that a row names. A model that wrote none of the changes read each diff, and those of b933dafb, f8bb14ce and 70d82a29. It ran only what a row says.

| Test | Change | Verdict |
|---|---|---|
| Three `…ConfirmsNoRead` (b933dafb) | They answer the read's own question, not number 1 | As strict |
| `TestACampaignWhoseKeyIsTakenBack…`, `TestALockWaiterWhoseKeyIsTakenBack…`, `TestAWaiterWhoseTurnLapsedInACut…` (f8bb14ce) | The waiter must get `Aborted` and leave no key, where it had to win | As exact, for a changed rule that no release had. They no longer require that it wins |
| `TestASyncAfterACrash…` | An expected failure in 70d82a29, and no longer one | As strict again |
| `TestSparesAreTheZones…` (70d82a29) | Follows the narrower rule, with more cards | As strict |
| `TestEndpointSyncAtAReadReplicaFinds…` | 70d82a29 dropped its spares and ten puts. A spare came back, but not the puts | **Was weaker.** The puts are back, and passed 8 runs of 8 |
| `TestBelowVersion5ACampaignThatArrivesLate…`, `TestASoundDiskThatMissedVeryManyElections…`, `TestSurvivorAtAnotherMembersAddress…`, `TestRemovedMembersDiskWaits…`, `TestAcceptedDisksThatForkedBeforeACompaction…`, `TestVolumeThatIsRevertedAfterARunOnAnotherMachine…` | No longer expected failures. One fixture gained a member ID | Stricter |
| `TestScrubFindsDamageInTheLog` | No longer an expected failure. It waits a minute, not 12 s | Stricter: the 12 s only ended a wait that had to fail |
| `TestOnlyAFileThatHasGoneOn…` | "Too far on to tell" became one file that is taken and one that is refused | As strict. The old row asserted the bug |
| `TestAnUnprovenVoterHelpsOnly…` | One more refusal. It compares the counter by its two old fields | Stricter |
| `TestAnIdleRunLeavesTheCounter…` | The old counter is read before the first sync, not after | Needed: the old order fails 20 runs of 20. It still checks its claim, about a counter from before the run, but no longer that hearing a peer moves the counter |
| `TestUnregisteredPrimaryOfTheFourthReleaseYields` | Replaced. The version must rise, and the old build must yield and serve nothing. It follows only once upgraded | As strict about yielding, in two cases. The check of the hold went with the hold |
| Three tests of witnesses, `watchThroughARollback`, `answersOnWaking`, `…StillApplyingALostWrite…`, `…AllRevertedWithTheirCounters…` | They require the voters' refusal, then run `resume` | As strict. Recovery with no operator is no longer the rule |
| `firstAnswer` | It runs `resume` if asked | As strict: the first answer is still judged |
| `TestRunningReadReplicas…JustAfterAQuickRollback` | Its put is repeated, after any `resume` | **Reaches less,** of need. If a reader stops the voters first, the reads begin after it has met them |
| `TestReadReplicaWithNoFeed…` | The sibling is paused too | Same assertions, and needed for the put. The restarted voter now has room, so only the route from before the pause is tried |
| The simulator's `revert-all-voters` | It requires the refusal and the store's own jump, and no longer compacts | Stricter |
| `TestForcedPromotionDoesNotGiveUpADiskThatWasSetAside` | An empty directory must be refused | Stricter |
| `TestBlankFounderIsNotTheReplicaInWaitFor` | The old fixture must now wait, and one with an owner need not | Stricter |
| `TestStoredDirectoryServesOnceAccepted` | It gives up one more name | Same assertions. A disk that runs under another member's name now needs that |
| `TestASmallRequestThatDecodesToManyMessagesIsCharged` | Added and then deleted, with the charge (0694669a) | **Narrower.** Its successor shows that a waiting write frees its operations. Neither bounds other requests of that shape now |
| The simulator's and the torture's settings, workload and checker | New loads and checks, drawn only for runs that ask for them. Of those, read replicas draw no priority | As strict. Other seeds draw the same faults |
| The simulator's restore through a power cut | A killed restore no longer sets the revision | As strict |
| Tests of messages, `TestWhatACounterSaysOfALog`, and helpers in `api`, `apply`, `migrationtest` and `scenarios` | New fields, named fields, or a function split | As strict |
| `TestUndoneRevertStopsOnlyTheFalseHistory` (bc70b704) | Before the links heal, the false side must log the loss and serve nothing. It waited for the true voter's "keeps to its own" | Stricter about service. That log line is no longer required here. The true voter must still keep its ID and serve the later write |
| `TestScrubFindsDamageInTheLog` (30b47d59) | One more case, of a voter that a majority needs. A helper is split in two | Stricter. The other cases take the same steps |
| The simulator's `outlastToken` | It picks issuers and users by their TTL | As strict. Where all have the usual TTL, both lists are all machines, so the draws are the same |
| The checker's `checkQuotas` | Its window of revisions became a function | As strict: the same records and bounds |
| The script for a read replica that missed events after a neighbour's file | One `swapline resume` after the links heal (judged as proposed, and not run) | As strict, **if a failed `resume` does not end the script.** With the bug, the replica has given up its history, no voter stands off, `resume` fails and changes nothing, and the events are missed as before. Without it, the revision jumps, so the count of events no longer tries a file with a lower revision |
| The comparison with etcd | Equal errors and replies skip the slow diff | As strict: an outcome has only those two fields |

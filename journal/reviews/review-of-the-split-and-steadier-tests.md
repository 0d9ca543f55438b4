# Review of the replica's split, the automatic hold and the steadier tests

**Status:** current as a record.

A model that wrote none of it read the changes from `afa046f7` to `e0a1d19b`, except for the standby region's server code, which has [its own review](review-of-the-standby-region.md).
It found no loss and no wrong answer. Three tests had become weaker, one guard had no test, and the changelog was wrong in two places.

## Tests that were made strict again

| Test | What could pass | Now |
|---|---|---|
| `TestStatusListsReadReplicasAndFailsWithoutWrites` | `status --check` could succeed for two minutes after an alarm. A server that kept each survey for 5 s passed | It must fail after the old 0.5 s and 1 s. Only the reason may come later. That server fails |
| `TestPromisesHoldThroughAMigrationWithCrashes` | Once etcd's resumed leader had expired some leases, as many could be lost at the cut | A lease that etcd still had before the cut is not excused. In one run of eight, etcd expired 101 leases, 5 of them early |
| `TestPlannedSwitchAndBackKeepWritesLeasesWatchesAndTokens` | The client could give its lease up and be asked again, even in the switch without faults | That is allowed only on the way back, while voters are killed |

## Changes to tests that were accepted

- **A stop in a very long job** went from 400,000 keys to a held job of 30,000, as the server's wait went from 18 s to 15 s. The old test passes on the new server: two runs took 24 s of the 30 allowed.
  So the fix is in the server. It costs users this much: a write at the stopping replica gives up on a job 3 s sooner.
- **The timed simulated switch** runs without jobs of tiny steps. That changes a workload, but only a test can turn those jobs on, and the later switches still meet them.
- **`TestRegionSeeds` is left out under the race detector.** Seeds 1 and 2 were run with it once, in five minutes each, and showed no race. No regular run looks for races in a switch.
- **The API's harness** repeats a refused login, and a timed-out transaction that only reads. So it no longer notices a single refusal. A login's wait has its own test.
- **`TestKeepAliveForAnEndedLeaseIsNotBelowWhatItsReplicaHasShown`** no longer needs the long write's reply. Its author's broken server passed both the old and the new test, so neither shows much.
- Holding writes at fault points, waiting for a trim, simulated time and the longer overload leave their tests as strict or stricter. These were judged by reading.

A watch with one endpoint is now moved twice an hour. It resumes with no gap, and a third of the moved streams used to come back by chance and stay.

## The server

| Change | Check |
|---|---|
| The split of `internal/replica` | The old and new code were read side by side. Peer calls, background tasks and the order of stopping are the same. Running clusters of both builds differ by one new metric |
| Notes of a lease's spans | Every write of a lease's keys drops its note, and rights are checked anew each time. Using notes during a job failed no test in `internal/state`. It now fails `TestAKeyThatAJobAttachesCountsForRenewalsOnceItShows` |
| The automatic hold | Clients enter the log and the file only from version 4, and older entries apply as before |
| The census and forks in protobuf | Release 9055fe2 has neither call. Two mixed clusters with it elected a leader and agreed |
| Shrinking of small files | The cleaner came to rest on 150 random files, each filled and emptied three times |
| `/status` | A waiting voter's reasons have names, IDs, revisions and peer URLs. The one with the cluster's token is replaced |
| TLS | Sessions are still never resumed |

## Leads that were left

- Seed 91016 failed, of 32 fresh ones, and then passed six times. The leader of three voters hung while a follower that had just restarted needed a file. That follower asked the hung leader, and gave up on it after 2 s.
  A write took 4.07 s, where the story allows 3.7 s. No answer was wrong. The story then ends without resuming the leader, so its report also shows a freeze.
- A health check on a voter now takes raft's lock, and each watcher of gRPC's health service makes one a second, all at the same moment. With tens of thousands of such clients that may delay commits. It was not measured.

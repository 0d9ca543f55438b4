# The final promise check

This check is model-made, by a model that wrote neither the server nor the test rig and changed no server code. It lists
the promises afresh, from the requirements, the README and `docs/`, and then holds a recorded run against them.

## The promises, and what sees them break

| Promise | Check on a recorded history |
|---|---|
| No crash, power cut, pause or install loses an acknowledged write | *no lost write* |
| A write applies at most once, and a refused one never | *each write applies at most once* |
| A linearizable read is as new as every earlier acknowledgement, or is refused, on read replicas too | *linearizable* |
| A read, scan or transaction sees one state | *a reply is the state at its revision* |
| After an install, the applied index is the snapshot's | *the applied index names the state*, but only up to entries that change no revision |
| Compaction removes nothing that a snapshot, read or watch still needs | *history is kept until it is compacted*, *replicas converge* |
| A one-key read takes at most 500 ms | *a read is answered or refused in 500 ms*, *a replica does not freeze* |
| A crash in a swap restarts cleanly, and no swap deadlocks | *the cluster recovers*, and the checks above |
| An empty, old or damaged disk heals by itself | *the cluster recovers* |
| Serializable reads on one replica never go back | *a replica never goes back* |
| A watch gets each event once and in order | *a watch gets exactly its events* |
| No lease ends early, none comes back, and an abandoned one ends | *no lease ends early*, *an ended lease stays ended*, *the cluster recovers* |
| All replicas hold one state at one index | *replicas converge* |
| Nothing is answered without a credential | *no answer without a credential*, for reads |
| Tokens work across restarts and swaps | None. The recorder logs in again when one is refused. |
| Setting the time changes no answer | No check of its own, and no local fault. The checks above apply if a run sets it. |

No history can show the following, so only tests hold them. Every test that `docs/` names exists.

| Promise | Held by |
|---|---|
| A swap under scans copies nothing, and stalled clients cost bounded memory | `TestSwapUnderScansStallsNoReadAndCopiesNothing`, `TestReadersThatStopReadingAreBounded` |
| One install is enough, and causes no election | `TestSlowTransferUnderWritesNeedsOneInstallAndNoElection` |
| Any three of five resume, and a doubted disk never outvotes a saved write | `TestAnyThreeOfFiveResumeAlone`, `TestForgetfulVoterCannotOutvoteASavedWrite` |
| Permissions and revocations hold on every path. The recorder is root. | `TestMachineIsConfinedOnEveryReplica`, `TestAuthChangesReachOpenWatchesAndSurviveASwap` |
| The peer port is no way round authentication | `TestAuthenticationIsRefusedBehindAnOpenPeerPort`, `TestHandshakeAdmitsOnlyTheRightPeer` |
| A backup has every write acknowledged before it began | `TestAReplicaThatCannotProveItsStateGivesNoBackup`, `TestSavingAndRestoring` |
| A rolling restart fails no request | `TestARollingRestartFailsNoRequest` |
| A full or stalled disk, overload and a lack of descriptors cost only time | The last table of [guarantees](../docs/guarantees.md#hostile-surroundings) |
| etcd's clients and Kubernetes work unchanged | `TestEtcdctl`, `TestKubernetes`, `TestPythonEtcd3` |

## Two changes to the rig after failed runs

**8331fdd, matching deletes of unknown outcome: as strict.** A delete still explains at most one revision, must have been
sent before that revision was seen, and must make exactly its changes. Only the search differs: it now finds a
one-to-one assignment whenever there is one. The new path skips the test of real-time order, but "sent before it was
seen" is the same condition. We took out four of its rules in turn. The doctored histories noticed two, and missed the
sending time and the exact changes, so each of those now has a case (1c98059), which fails without its rule.

**d2939f3, waiting for a defragmentation: as strict on every promise.** The limit is still one minute in all. One thing
passes that failed before: a single call that takes 3-60 s, on a small file too. Nothing promises 3 s. Going by the
member list alone is stricter. The commit also changes a wait that its message does not mention, but that applies only
once a run has failed.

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

## The run on separate machines

Commit 2f1da35, run once. Five voters and the recorder had a 4-core virtual machine each, and two read replicas a 2-core
one. TLS was mutual for clients and peers, with authentication on. The log was trimmed with `--snapshot-count 4000` and
`--snapshot-catchup-entries 4000`. The load and the seed were those of the run that had two late refusals, on voters with half
the cores, which were 70-90% busy:

```sh
swapline torture record --seed 31 --rate 2000 --ballast-mib 1200 --ballast-rate 3000 ...
```

It recorded for 471 s. The file began at 1.3 GiB. A power cut killed a machine's processes without closing their
sockets, and dropped its unsynced writes. Metrics sampled four times a second say what each replica was doing then.

| Fault | Count |
|---|---|
| Power cuts | 32, which stopped 61 replicas |
| Of all five voters at once; of the leader alone; of read replicas | 7; 5; 9 |
| That hit a receiver in mid-swap; a sender | 12; 8 |
| The leader and a read replica cut off for 7 s | 1 |
| The leader paused for 6 s | 1 |
| The leader's time set forward 2 h, back 4 h, and right again | 3 |
| A voter's machine replaced by an empty one | 1 |

**Every promise held.**

| Checked | Count |
|---|---|
| Acknowledged writes | 247,462 |
| Writes of unknown outcome; those that applied | 16,866; 550 |
| Reads answered; refused or unanswered | 559,309; 103,023 |
| Reads sent without a credential | 28,296 |
| Watch events | 782,606 |
| Lease renewals; leases ended | 21,170; 11,017 |
| Compactions; hashes compared | 81; 51 |
| Completed installs, of files of 1.8-4.5 GiB, in 11-28 s each | 8 |
| Slowest answer or refusal for one key, on a running replica | 352 ms |

The replaced machine was serving 19 s after it started. One read replica was stopped as it logged the commit of a swap,
and then lost power. It restarted at exactly that snapshot's index.

**The recorder does not judge a slow read at a silent replica,** and there were 8,064. A real freeze could hide among
them, so we set each against the times of the faults. 7,968 were sent while that replica was cut or paused, or at most
0.15 s before. The other 96 were sent within 0.8 s of one restart, on the connection from before the cut, which the
client did not yet know was dead.

**What cost time.** Files grew to 4.8 GiB with 1.8 GiB in use, and a receiver stages the sender's whole size. The disks
had 7.8 GiB, less than [operations](../docs/operations.md) asks for, and one receiver refused two offers for lack of room.
That voter's later transfers were all broken by cuts, so it stayed behind for two minutes, until its machine was replaced.

## Runs on one machine

All on a busy shared machine, with `swapline torture`, which also judges freezes.

| Commit | Options | Runs | Faults | Installs | Acknowledged writes | Reads | Slowest read | Broken |
|---|---|---|---|---|---|---|---|---|
| 2f1da35 | `--duration 60s --rate 500 --read-replicas 2 --seed 7200`, two at a time on six cores | 26 | 2,099 | 1,196 | 206,955 | 448,319 | 317 ms | None |
| 2f1da35 | `--secure --read-replicas 3 --ballast-mib 1000 --seed 31 --rate 2000 --duration 90s` | 1 | 66 | 19 | 48,977 | 109,143 | 302 ms | None |
| d93372b | The same | 1 | 82 | 21 | 48,942 | 108,508 | 301 ms | None |
| d93372b | `--duration 60s --read-replicas 2 --seed 7100`, stopped when the server changed | 2 | 165 | 87 | 32,092 | 71,148 | 301 ms | None |

A rehearsal of the recording on that machine passed, but for 3 s all eight replicas were silent at once
and 94 reads took over 500 ms. Starvation is the likely cause; it was not proved.

## Not covered

- The run on separate machines was one run of eight minutes, with 8 completed installs. Three attempts to cut the power at
  a named step of a voter's swap missed, because no swap reached it in time. Those steps rest on the crash-point tests.
- Its power cuts never tore a 4 KiB block, and any sync saved all renames. The crash-point tests simulate harsher cuts.
- Rewrites of the ballast are not recorded. If every replica lost the same one, nothing would notice.
- The load was about 5,000 requests a second from one process, not the fleet's 66,000 from 40,000, and no file was 8 GB.
- The time was changed on one machine, for 11 s, and no test in the repository changes it. Certificates stayed valid
  throughout. The guarantees said that only tokens depend on the time; TLS does too, and they now say so.

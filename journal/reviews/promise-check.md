# The promise check

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

The check has been made five times: on `13445ec`, which has the new storage engine, and before that on [`1fe944d`](#the-fourth-check), [`f608fd3`](#the-third-check),
[`e57814f`](#the-second-check) and [`2f1da35`](#the-first-check). Each is model-made, by a model that wrote none of the server.
It lists the promises afresh, from the requirements, the README and `docs/`, and then holds recorded runs against them.

## The fifth check

**No write was lost and no answer was wrong,** in six recorded runs on separate machines. The last was on `13445ec`.
**The benchmark [missed the 500 ms limit](#the-benchmark-missed-the-limit-on-starved-machines) twice, with reads of up to 4.6 s.** Its clients used a voter whose host
took away half of its processor time. The first release missed it there too, by less.

### The verdicts

| Promise | Verdict |
|---|---|
| No acknowledged write is lost. None applies twice, and no refused one at all | Held |
| A linearizable read is fresh or refused. Every read and scan is one revision | Held |
| A replica never goes back on a reply or an event, across restarts and a lost disk | Held. In an upgrade, the second checker judges it only once all are upgraded |
| History is kept until it is compacted | Held |
| A crash in a swap restarts cleanly, an empty disk heals, and any three voters resume | Held. No replica exited by itself |
| Replicas converge | Held: equal `HashKV`, and an equal sum over every key as a client reads it |
| A watch gets each event once and in order, and no header runs ahead | Held |
| No lease ends early or comes back. A renewed one never ends | Held. Each run renewed 100 leases of 10 s throughout |
| An abandoned lease ends | Held: 0.5 s late at least, 0.6-1.6 s at the median, and 17 s at most |
| Nothing is answered without a credential, and rights are judged by the present | Held, in runs 5 and 6. Run 4 checked the credential only |
| A cluster upgrades from `16c61bb` under load, with its data | Held, in runs 2 and 4 |
| A leader whose disk stalls hands over | Held three times, by the logs |
| A one-key read takes at most 500 ms | Held in the recorded runs. **Missed in the benchmark** |
| A swap adds at most 500 ms to a scan, which is a gate of the benchmark | **Failed in two of its three runs** |

Only tests hold the other promises of [the guarantees](../../docs/guarantees.md). All 187 tests that the README and `docs/` name exist.

### Two recorders

Five voters had a 4-core virtual machine each, two read replicas a 2-core one, and the recorders an 8-core one. A power cut killed a
machine's processes without closing their sockets, and dropped its unsynced writes.

```sh
swapline serve --snapshot-count 4000 --snapshot-catchup-entries 4000 --corrupt-check-time 30s --watch-progress-notify-interval 1s ...
swapline torture record --others-compact --seed 81005 --rate 1500 --ballast-mib 500 --ballast-value 1024 --ballast-rate 2000 ...   # run 5
```

The project's checker had changed along with the server, so a second one ran beside it. It uses clientv3, shares no code with the project, and is not in the repository.

- It writes unique values by puts, transactions and compare-and-swaps, and deletes keys and ranges. One watch gives the history. Every write, read, scan and other watch is held against that.
- Each reply's revision is compared with the newest acknowledged, and with the newest that its replica had shown, when the request was sent.
- It writes 50,000 keys before the first fault, and reads them from every replica at the end. In runs 2, 4 and 5 the first release had written them.
- Each machine noted every 50 ms whether its replica ran. All 654 of this recorder's reads that took over 500 ms met a replica that was down or paused.
- With three events cut from a trial's history, it reported a lost write, 15 wrong reads and 15 wrong watches.

The server was still changing, so each run had the newest commit. There were no other runs under faults, but for the benchmark's.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Commit | `d512b45` | `16c61bb` to `46db2e1` | `793b3ef` | `16c61bb` to `373a696` | `e69e291` | `13445ec` |
| Mutual TLS and authentication | Yes | Yes | No | Yes | Yes | Yes |
| Seconds of load | 215 | 190 | 140 | 190 | 290 | 130 |
| Power cuts; those of all five voters | 5; 2 | 3; 2 | 9; 4 | 3; 2 | 6; 2 | 4; 2 |
| Partitions; one-way ones | 3; 2 | 0 | 13; 6 | 0 | 3; 2 | 2; 1 |
| Pauses; slow disks; emptied disks | 2; 1; 1 | 1; 0; 0 | 3; 0; 0 | 1; 0; 0 | 2; 1; 1 | 1; 1; 1 |
| Installs | 12 | 0 | 23 | 8 | 11 | 7 |
| Torture: acknowledged writes | 84,269 | | 52,725 | 77,582 | 108,942 | 52,319 |
| Those of ballast | 382,784 | | 305,044 | 351,579 | 491,906 | 234,128 |
| Reads answered | 234,750 | | 137,041 | 206,096 | 292,882 | 141,360 |
| Slowest read, while its replica answered pings | 338 ms | | 317 ms | 315 ms | 316 ms | 308 ms |
| Verdict | Failed, by our set-up | Did not start | Pass | Pass | Pass | Pass |
| Second checker: acknowledged writes | 90,177 | 141,961 | 60,146 | 113,086 | 127,333 | 66,338 |
| Reads of one key | 301,162 | 376,309 | 207,881 | 340,690 | 425,273 | 210,709 |
| Scans | 11,040 | 10,658 | 6,722 | 10,671 | 14,729 | 6,796 |
| Watch events, in millions | 2.5 | 5.6 | 1.6 | 3.1 | 3.6 | 2.2 |
| Slowest read on a running replica, pings or not | 315 ms | Under 300 ms | 340 ms | 431 ms | 303 ms | 320 ms |
| Verdict | Pass | Pass | Pass | Pass | Pass | Pass |

- **Our two mistakes.** In run 1 the recorder showed root's certificate, which under `--client-cert-auth` is a credential. So 9,754 reads "without a credential"
  were answered, and no other check failed. In run 2 its certificate named no user, and it never began: it logs in only when told that it has no token, not when it is denied.
  A certificate with no common name works.
- **The upgrade.** In run 4, files of 0.7-0.8 GB were converted in 5-12 s. One voter lost power in mid-conversion, and began again. Four replicas installed a file from a donor
  of the first release. All voters lost power while two were upgraded and three were not. Run 5 went on from those disks.
- **Power cuts in a swap.** Two receivers lost power in mid-transfer. Two more were frozen first: just after logging a publish (run 5), and between a commit and its publish (run 6).
  In run 5 only three voters were then started, that receiver among them, and they resumed alone. Three voters also lost power together in that run.
- **A slow disk** was the leader's, held to 20 operations and 2 MiB a second for 10-14 s.

### The benchmark missed the limit on starved machines

```sh
swapline bench --endpoints ... --data 1GB --machines 10000 --scale 0.25 --steady 15s --fault outside   # one voter is paused for 10 s
```

The server of `d487549` is that of `13445ec`. No run had a wrong answer, a lost lease, an election or a second install.

| Server | Clients use | Steady read p99 | Longest read | Longest scan: steady; in the swap | Catch-up |
|---|---|---|---|---|---|
| `d487549` | All five voters | 131 ms | **4.56 s** | 1.78 s; **6.39 s** | 25.2 s |
| `d487549`, with processors sampled | All five | 250 ms | **3.90 s** | 3.14 s; 2.48 s | 4.6 s |
| `d487549`, at `--scale 0.15` | The three that were not starved | 28 ms | 119 ms | 0.81 s; **2.23 s** | 4.2 s |
| `16c61bb` | All five | 168 ms | **1.91 s** | 2.22 s; 2.66 s | 8.1 s |

- The hosts stole 44-68% of one voter's processor time, and about 20% of another's, which was the donor in the first run. That run was not sampled.
  The control had the first of these, but not the second.
- With the same rate of reads on each of the other three, the limit held. A read on each machine itself, once a second, took at most 0.3 s, and 0.1 s on the starved ones.
  No read was refused. So the wait was probably in the starved machine's network tunnel, which shares its processors. We did not prove that.
- One control cannot say whether the new server is worse than the first release on such a machine. Nor did we find why the third run's scan was slow.

### Not covered by the fifth check

- `13445ec` ran under the recorders once, for 130 s, with a file of 0.15 GB. The upgrade and the larger files ran before the last changes to scans and keep-alives.
- No file was over 1.4 GB, and the load was at most a quarter of the fleet's. No read replica had one core, so the fourth check's miss was not tried again.
- No disk was damaged, full or reverted, no member was added or removed by hand, no clock was set, and no 4 KiB block was torn.
- Neither recorder used a streamed scan, a huge deletion, a backup, an expiring token or a revoked certificate, or measured memory.

## The fourth check

**On `1fe944d` no write was lost and no answer was wrong. A one-core read replica missed the 500 ms limit** after two of its five
restarts: 42 reads took up to 0.65 s. Voters and two-core read replicas kept it.

### The verdicts

These are for the run on separate machines. [The third check's tables](#the-promises-and-what-sees-them-break) still say which check or test holds each older promise.

| Promise | Verdict |
|---|---|
| No acknowledged write is lost. None applies twice, and no refused one at all | Held |
| A linearizable read is fresh or refused, and every reply is one state | Held |
| New: a transaction that only compares is linearizable | Held, in 86,660 |
| Serializable reads on one replica never go back | Held |
| After an install the applied index is the snapshot's, and compaction removes nothing that is needed | Held |
| A crash in a swap restarts cleanly, an empty disk heals, and replicas converge | Held |
| Watches are exact. No lease ends early or comes back | Held |
| Nothing is answered without a credential | Held |
| A one-key read takes at most 500 ms | **Missed on one core,** just after a restart. Held elsewhere |
| New: a leader that is back at once is replaced at once, and is not taken for a full network | Held three times: by the logs, a leader within 0.13 s of its start. No read got `too many requests` |
| New: moving in the tree, a smaller fan-out and a second thread change no answer | Held, over 21 moves to a better upstream and depths of 1 to 3 |

No history shows the other new promises, so only tests hold them. Every test that `docs/` names exists.

| Promise | Held by |
|---|---|
| A read replica leaves an upstream that lags | `TestAReadReplicaLeavesAnUpstreamThatCannotSendFastEnough` |
| A serializable read that a slow disk cannot serve is refused in time | `TestAReadThatWaitsForTheDiskIsGivenUpAtItsDeadline` |
| A broken block in a file of authorities or revocations stops the start | `TestNoListOrAuthorityInAFileIsPassedOver` |

### The run on eleven machines

Five voters had a 4-core virtual machine each, four read replicas a 2-core one, a fifth a 1-core one, and the recorder an 8-core one.
TLS was mutual for clients and peers, with authentication on. A power cut killed a machine's processes without closing their sockets,
and dropped its unsynced writes. There was one run.

```sh
swapline serve --snapshot-count 4000 --snapshot-catchup-entries 4000 --corrupt-check-time 1m ...   # and --fan-out 1 on voters
swapline torture record --seed 60300 --rate 2000 --ballast-mib 1000 --ballast-rate 2000 --ballast-value 1024 ...
```

| | `1fe944d` |
|---|---|
| Seconds of load | 509 |
| Power cuts; replicas that they stopped | 16; 56 |
| Of all ten at once; of all five read replicas | 4; 1 |
| Of the leader alone; with it back within a second | 4; 3 |
| Partitions, one of them one-way; pauses of the leader; disks emptied | 3; 1; 1 |
| Links between voters and read replicas cut to 12 Mbit/s for 8 s | 1 |
| Transfers begun; installs; their files, in GB | 12; 10; 1.4-2.2 |
| Seconds to receive one: on a voter; on two cores; on one | 6-11; 17; 31-39 |
| Acknowledged writes; of ballast | 277,745; 961,874 |
| Writes of unknown outcome; those that applied | 13,093; 586 |
| Reads answered; of ballast, with the closing list | 742,242; 1,258,104 |
| Reads refused or unanswered | 67,900 |
| Watch events | 1,131,105 |
| Lease renewals; leases ended | 25,980; 12,789 |
| Compactions; hashes compared | 48; 104 |
| Slowest answer or refusal for one key, while its replica answered pings | 380 ms |
| The checker's verdict | Pass |
| Slowest on a running replica, pings or not: a voter; two cores; one core | 294 ms; 467 ms; **647 ms** |

- **The miss.** The recorder does not judge a slow read at a silent replica, so each machine noted every 50 ms whether its replica ran.
  Of 4,759 reads and comparisons that took over 500 ms, all but 192 met a replica that was down or paused within 500 ms. All 192 were on the one-core replica.
  - 42 reads and 8 comparisons were sent on a connection that was already answering, 0.85-1.4 s after a start, and in one burst 6.3 s after. The replica had
    yet to catch up, and missed pings for 0.3-0.55 s at a time. None of the 23 reads of checked keys was serializable, and 18 were of the present, so the
    stated exception for a slow disk does not cover them. The machine, which also ran its network's tunnel, was fully busy when sampled after the last cut. We did not isolate the cause.
  - The other 142 were sent before the restarted replica's first answer, nearly all while it was down. They failed at most 0.52 s after its start. The limit does not cover those.
  - The third check's miss, on two cores, did not recur in 22 restarts.
- **A power cut in a swap.** A voter was frozen within 1 ms of logging the commit of a file, and then lost power. It had both files on disk, and restarted at
  exactly the snapshot's index. Another lost power 1 s after it published one.
- **A power cut of a sender,** 40 s into a transfer to the one-core replica, cost a second transfer.

### The runs on one machine

The server was that of `3b1ea4d`, on eight shared cores. Each row is two runs of `swapline torture --duration 60s --rate 500`. In a mixed run, each start
of a replica drew that server or `b9ed5fa` at random, and the recorder had `--stale-compares`.

| Seeds from | Cluster | Faults | Installs | Acknowledged writes | Slowest read | Verdict |
|---|---|---|---|---|---|---|
| 60000 | 3 voters, 6 read replicas; no comparisons yet | 160 | 89 | 14,903 | 236 ms | Pass |
| 60100 | 3 voters, 14 one-core read replicas, up to 4 deep | 207 | 135 | 15,554 | 245 ms | Pass |
| 60110 | 3 voters, 12 read replicas, `--secure`, up to 3 deep | 169 | 94 | 15,077 | 232 ms | Pass |
| 60120 | Mixed: 3 voters, 12 one-core read replicas, up to 5 deep | 177 | 97 | 15,793 | 301 ms | Pass |
| 60130 | Mixed: 5 voters, 3 one-core read replicas, `--secure` | 202 | 95 | 15,070 | 304 ms | Both failed, by the checker's fault |

A rolling upgrade from `b9ed5fa` (seed 60200) had five voters, two read replicas, TLS and authentication. Each step was followed by a pause of 5 s and a
kill of the leader. It had 137,098 writes and 8 installs, and its slowest read took 223 ms. It failed in the same way.

**The harness's two changes.**

- `9303226`: each compare-and-swap has a twin that only compares. It takes no random draw, so a seed keeps its other requests and its faults, with 9% more
  requests. On `ec4d12f`, seed 60010, 165 of 1,305 were stale, and the run failed as *linearizable*. With `--stale-compares` that server passed.
- `c8a39f0`, after the three failures: 37 replies had broken *a replica never goes back*. `--stale-compares` made the checker take a comparison for a
  serializable read. An upgraded replica that lags passes it to a peer, so its revision was not that replica's. Comparisons now must not go back, but set no
  floor for later reads. Nothing changes without the flag, or for the reads that were checked before. No run was repeated: the same three histories pass.

### Not covered by the fourth check

- `1fe944d` ran under the recorder once. Mixed versions, deep trees, damaged disks and links without TLS were run only on `3b1ea4d`, before the last changes to the tree and to cold reads.
- No receiver lost power while a file was arriving: that cut came 1 s after the swap. The read replica that was to be frozen at its swap caught up from the log.
- Voters fed one read replica each, not their default. No disk was slow, no machine was replaced, no clock was set, and no 4 KiB block was torn.
- The load was about 7,000 requests a second on ten connections, and no file was 8 GB. A crowd of reconnecting clients was not exercised.
- The checker does not hold a comparison to the 500 ms limit, or bound how late a lease ends while faults go on.

## The third check

**On `f608fd3` no write was lost and no answer was wrong. The 500 ms limit was missed once:** 26 reads took up to 0.59 s on a
read replica that had just restarted. The check also found [a damaged file that never healed](#a-flipped-flag), which is fixed.

### The promises, and what sees them break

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
| Deferred entries and spared garbage change no answer | Each read of the ballast must find its newest acknowledged put, and all its keys are listed at the end |
| A write refused for overload had no effect | *each write applies at most once* |
| A full network costs time, and ends no lease early | All of these, while the links between replicas are capped |
| Compressed entries, and a round that skips its upstream, change no answer | All of these, in a run that reaches them |
| Replicas can be upgraded one at a time | All of these, during an upgrade |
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
| No revision repeats after a restore | `TestNoRevisionRepeatsInANewCluster`, `TestPowerCutWhileTheRevisionIsRaised` |
| Older directories and backups open whole | `TestStoredDirectoryReadsBack`, `TestRestoreKeepsEverything`, `TestBusyBackupRestoresAndSweeps` |
| A lagging replica's watchers wait on no stopped peer | `TestWatchersOutliveTheirReplicasTroubles` |
| A replica that has not heard of authentication renews no stranger's lease | `TestAReplicaThatHasNotHeardOfAuthRenewsForNoStranger` |
| While keep-alives are held up, leases age slowly, by ten times at most | `TestCloggedLinksEndNoLiveLease`, `TestLeaseAgesSlowlyWhileRenewalsAreLateAndStillEnds` |
| A refusal invites a retry only if another replica would do better | `TestRefusalsInviteARetryOnlyIfAnotherReplicaWouldDoBetter` |
| A defragmentation copies nothing that was compacted before it | `TestDefragmentationWaitsForTheCompactionBeforeIt` |
| A rolling restart fails no request | `TestARollingRestartFailsNoRequest` |
| A full or stalled disk, overload and a lack of descriptors cost only time | The last table of [guarantees](../../docs/guarantees.md#hostile-surroundings) |
| etcd's clients and Kubernetes work unchanged | `TestEtcdctl`, `TestKubernetes`, `TestPythonEtcd3` |

### Separate machines

Five voters had a 4-core virtual machine each, three read replicas a 2-core one, and the recorder an 8-core one. The replicas'
machines were 35-61% busy on average. TLS was mutual for clients and peers, with authentication on. The log was trimmed to 4,000
entries. A power cut killed a machine's processes without closing their sockets, and dropped its unsynced writes. One read
replica started below another, and got 2,000 more reads a second in bursts, so that the recorder's reads shared crowded rounds.

```sh
swapline torture record --seed 9103 --rate 2000 --ballast-mib 1000 --ballast-rate 2000 --ballast-value 1024 ...   # run 3
```

Runs 1 and 2 shared a cluster, with 1,100 MiB of ballast and seeds 9101 and 9102. There were no other runs.

| | Run 1, `e860e9f` | Run 2, `e860e9f` | Run 3, `f608fd3` |
|---|---|---|---|
| Seconds recorded | 302 | 191 | 370 |
| Power cuts; replicas that they stopped | 7; 18 | 5; 9 | 10; 25 |
| Of all five voters at once | 2 | 1 | 3 |
| Partitions, one of them one-way; pauses | 2; 2 | 0; 0 | 2; 2 |
| Links between replicas cut to 12 Mbit/s and 1% loss for 25 s, with the leader killed meanwhile | 1 | 0 | 1 |
| A voter's machine destroyed and replaced; disks emptied | 0; 0 | 1; 2 | 1; 2 |
| Transfers begun; installs | 10; 7 | 7; 4 | 17; 10 |
| Their files, in GB; seconds to receive one | 1.5-1.9; 11-26 | 2.0-2.6; 13-23 | 1.3-2.1; 9-26 |
| Acknowledged writes; of ballast | 130,322; 437,138 | 89,288; 308,083 | 170,415; 578,359 |
| Writes of unknown outcome; those that applied | 12,006; 2,466 | 4,593; 18 | 17,057; 2,609 |
| Reads answered; of ballast, with the closing list | 306,897; 1,232,337 | 208,511; 1,202,074 | 397,878; 1,165,165 |
| Reads refused or unanswered | 59,315 | 26,845 | 77,955 |
| Watch events | 488,593 | 315,971 | 604,314 |
| Lease renewals; leases ended | 11,109; 5,676 | 7,995; 4,244 | 15,121; 7,535 |
| Compactions; hashes compared | 36; 45 | 19; 29 | 45; 57 |
| Rounds that skipped an upstream | 1,745 | 205 | 3,459 |
| Slowest answer or refusal for one key, while its replica answered pings | 331 ms | 325 ms | 335 ms |
| The checker's verdict | Pass | Pass | Pass |
| **Reads over 500 ms on a running replica** | **0** | **0** | **26** |

- **The miss.** The recorder does not judge a slow read at a silent replica, so each machine noted every 50 ms whether its
  replica ran. Of 12,450 slow reads, all but 26 met a replica that was down or paused within 500 ms. Those 26 were sent to one read replica
  0.7-1.1 s after it restarted from a cut of all eight, on a connection that was already answering. They took 0.50-0.59 s, and it
  missed pings for 0.4 s. Its file was 2.2 GB. A cold file and a lack of processors are both likely; we did not find out which.
- **The capped links reached the new code.** Every voter reported a full network and a tenth of the lease clock's speed, for about as
  long as the cap lasted. In run 3, 21,558 reads and 37,473 writes were refused with `too many requests`. No such write of a checked key applied.
- **Power cuts in a swap.** Four replicas were frozen within 5 ms of logging the commit or the publication of a file, and then lost
  power. Each had both files on disk, and restarted at exactly the snapshot's index.
- The replaced machines had caught up 14 and 20 s after they started.

### One machine

On eight cores of a busy shared machine. `swapline torture` also judges freezes. No run failed.

| Commit | Options | Runs | Faults | Installs | Acknowledged writes; of ballast | Slowest read |
|---|---|---|---|---|---|---|
| `f608fd3` | `--duration 60s --rate 500 --read-replicas 3 --seed 9200`, two at a time | 6 | 619 | 328 | 45,217 | 314 ms |
| `f608fd3` | `--duration 90s --rate 500 --read-replicas 3 --secure --ballast-mib 8 --ballast-value 128 --ballast-rate 2000 --rest 4s --seed 9240` | 2 | 162 | 79 | 23,706; 289,258 | 311 ms |
| `e860e9f` | The first, with seed 9000 | 6 | 607 | 319 | 45,440 | 314 ms |
| `e860e9f` | The second, with seed 9040 | 2 | 155 | 83 | 24,370; 302,787 | 322 ms |
| `dbb303e` | The first, with `--secure` and seed 8700 | 6 | 620 | 305 | 44,734 | 308 ms |
| `1ef72c9` | The first, with seed 8100 | 4 | 382 | 197 | 31,283 | 301 ms |
| `1ef72c9` | The second, with seed 8200 | 2 | 147 | 70 | 24,923; 319,511 | 313 ms |
| `f6f1fbd`, made eager | Three voters and six read replicas, seed 8400 | 4 | 320 | 186 | 31,194 | 313 ms |
| The same, with the race detector | Three voters and four read replicas, seed 8500. No race | 1 | 80 | 52 | 5,670 | 313 ms |

The eager server had its thresholds lowered, to reach rare code: any round may skip its upstream, the tree is narrow and deep,
entries are compressed from 100 bytes and on loopback too, and a line of calls has almost no patience.
The scenarios and torture tests under the `faults` tag passed on `d0f5f11` and `e860e9f`, with [two new ones](test-changes.md#changes-made-while-overload-and-a-full-network-were-mended).

One more run, on `f6f1fbd`, had seven replicas in network namespaces, each on its own ext4 image, with a file of 0.6 GB. It had 22 power
cuts that stopped 44 replicas, and 10 installs, and the checker passed it. It had 365 reads of over 0.5 s that were sent within 0.81 s of a restart, many of them on
the connection from before the cut; we did not separate the rest. Twice a replica that was probably the leader lost power and was back within a second,
and all voters then reported a full network for about 3 s. Five reads got the refusal that clients do not retry. That was not fixed.

### The upgrade from b9ed5fa to f608fd3

| Test | Result |
|---|---|
| A killed replica's directory; a backup restored by the new version, and by the old | The same keys now and at three past revisions, events, leases and `HashKV` |
| The old version on a directory that the new one has written | It starts. No stored format has changed, so the checked-in samples of format 2 are current |
| Five voters and two read replicas, restarted one at a time under load, with TLS and authentication. Between steps, 6 pauses of 7 s and 3 power cuts of the leader | Every promise held: 214,073 writes, 6 installs |

Three more rolling upgrades passed on earlier commits, with entries compressed. Between them, an old read replica followed a new one
and a new one an old one. A first attempt was stopped without a verdict, because our script's readiness probe had no credential.

### A flipped flag

A scenario that speckles a file failed once, and [the review of its repair](test-changes.md#a-speckled-file-that-was-blank) asked
whether a flip that goes unnoticed can matter. We flipped each bit of a blank file's two live pages in turn, and wrote to every bucket of those that passed the check.

| Of 9,640 flips | `e860e9f` | `f608fd3` |
|---|---|---|
| Found when the file is opened and checked | 5,934 | 6,030 |
| Reported as damage later | 529 | 529 |
| Without effect | 3,176 | 3,081 |
| A wrong answer | 0 | 0 |
| An error that does not count as damage | **1** | 0 |

The one was the flag that makes bbolt take an entry for a bucket. Every entry of every file has it, and no check read it. With it set on a key
that was then written, a replica exited at each start and never healed, on `b9ed5fa` too. Since `1694517` that replica sets its disk aside and rejoins.

### Not covered by the third check

- The final server ran on separate machines once, for six minutes and 10 installs. No power cut there tore a 4 KiB block.
- It does not compress entries under TLS, and live ones not on loopback. So only runs on earlier commits had live entries compressed under faults.
- The load was about 6,500 requests a second on nine connections, and no file was 8 GB. Bulk work that gives way, and a crowd
  of new connections, were hardly exercised. No run set the time.
- The recorder bounds how late an abandoned lease ends only once the faults have stopped.
- A put of ballast whose outcome is unknown could apply twice, or a refused one once, unnoticed.

## The second check

On `e57814f` no write was lost and no answer was wrong. On separate machines every promise held. With eight processes
on six shared cores, 22 reads missed the 500 ms limit, by up to 0.2 s. This check added the ballast's check to the harness.

### The runs on separate machines

Five voters and the recorder had a 4-core virtual machine each, and two read replicas a 2-core one. TLS was mutual for
clients and peers, with authentication on. The log was trimmed to 4,000 entries, and replicas compared hashes every minute.
A power cut killed a machine's processes without closing their sockets, and dropped its unsynced writes.

```sh
swapline torture record --seed 7302 --rate 2000 --ballast-mib 1200 --ballast-rate 3000 ...                        # run 1
swapline torture record --seed 7303 --rate 2000 --ballast-mib 1000 --ballast-rate 1500 --ballast-value 1024 ...   # run 2
```

Run 1 has the first check's load, and reads of the ballast on top. Run 3 went on with run 2's cluster, with seed 7304. There
were no other runs.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Seconds recorded | 773 | 422 | 171 |
| Power cuts; replicas that they stopped | 22; 44 | 11; 19 | 3; 3 |
| Of all five voters at once | 5 | 2 | 0 |
| Partitions; pauses | 2, one of them one-way; 2 | 1; 1 | 1; 0 |
| A voter back with an empty disk | 1, as the load ended | 1, the leader | 0 |
| Transfers begun; installs | 19; 9 | 9; 8 | 6; 6 |
| Their files, in GB; seconds to receive one | 2.0-3.4; 12-46 | 1.2-1.9; 6-21 | 1.3-2.5; 8-24 |
| Acknowledged writes; of ballast | 398,829; 2,047,998 | 222,311; 572,305 | 73,927; 189,917 |
| Writes of unknown outcome; those that applied | 14,125; 89 | 7,945; 50 | 18,316; 13 |
| Reads answered; of ballast, with the closing list | 925,111; 913,117 | 516,891; 1,161,860 | 171,125; 1,069,623 |
| Reads refused or unanswered | 97,254 | 48,853 | 40,964 |
| Watch events | 1,304,167 | 761,660 | 237,103 |
| Lease renewals; leases ended | 36,205; 19,159 | 20,755; 10,455 | 6,483; 3,479 |
| Compactions; hashes compared | 98; 78 | 59; 66 | 19; 27 |
| Slowest answer or refusal for one key, on a running replica | 362 ms | 316 ms | 230 ms |
| **Promises broken** | **None** | **None** | **None** |

- **The faults reached the new storage code.** Of the 64 files that replicas restarted on, all had deferred entries and 63
  owed a lap for spared garbage.
- **Power cuts just after a swap.** In run 3, two voters and a read replica were frozen within 12 ms of publishing a new file,
  and then lost power. Each had both files on disk, and restarted at exactly the snapshot's index. The same attempts in runs
  1 and 2 missed, since our script watched the wrong log.
- **Slow reads at a silent replica,** which the recorder does not judge: there were 13,413, with those of the ballast. Each was
  sent while that replica was cut or frozen, or at most 0.35 s before.
- In run 1 the leader's time was also set forward 2 h for 6 s.

**What cost time or space.**

- In run 1 the bytes in use reached 3.1 GB, and fell to 1.8 GB once the load had stopped. The voters were short of
  processors and restarted often, which loses the tally of garbage. We did not find out which mattered. Without faults, the
  same rewrites of a 300 MiB ballast left 6% more in use than on `80e89cc`.
- Defragmenting 2.1 GB under load took 58 s, of which the copy was 33. Another had not ended at a power cut after 38 s.

### Its runs on one machine

All on `e57814f`, on six cores of a busy shared machine. `swapline torture` also judges freezes.

| Options | Runs | Faults | Installs | Acknowledged writes; of ballast | Slowest read | Broken |
|---|---|---|---|---|---|---|
| `--duration 60s --rate 500 --read-replicas 2 --seed 7400`, two at a time | 10 | 787 | 430 | 78,121 | 313 ms | None |
| `--duration 90s --rate 500 --read-replicas 2 --secure --ballast-mib 8 --ballast-value 128 --ballast-rate 2000 --rest 4s --seed 7500` | 3 | 177 | 111 | 37,567; 471,052 | 303 ms | None |
| A log of 30,000 entries and 8 KB values, so that followers catch up from old entries; seed 7600 | 1 | 184 | 17 | 14,459; 78,352 | 300 ms | None |

One more run had the layout of the separate machines in network namespaces, each replica on its own ext4 image. A power cut was
a forced shutdown of that file system. With `--rate 700 --ballast-mib 1200 --ballast-rate 1500 --seed 7301`, it had 23 cuts that
stopped 49 replicas, three of them as a receiver logged that it had staged or committed a file. It also had 3 partitions,
2 pauses, an emptied disk and 12 installs. The checker passed it.

**Setting its slow reads against the faults found 22 of 0.5-0.7 s on two running replicas.** Three voters had just restarted
on the same six cores, and every process was slow in that second, the recorder too. That is the limit that
[the guarantees](../../docs/guarantees.md#reads) state for a replica without processor time. Another 287 slow reads were sent within
1 s of their replica's restart. The client was probably still reconnecting, which we did not prove.

Before the last changes to the server, two runs used servers built with the race detector, for 270 s and 144 faults. They
found no race. One broke *a replica does not freeze* with four reads of up to 585 ms, while all four replicas were missing pings.

### The upgrade from 80e89cc

| Test | Result |
|---|---|
| A killed replica's directory; a backup restored by the new version, and by the old | The same keys now and at three past revisions, events, leases and `HashKV` |
| 150 versions of a key from each version of the server, whose links differ | Every one reads right |
| The old version on a format 2 file | Stops, naming both formats |
| Five voters and two read replicas, restarted one at a time under load, with TLS and authentication. Between steps, 6 pauses of 7 s and 3 power cuts of the leader | Every promise held: 202,123 writes, 6 installs |

Three more rolling upgrades passed on an earlier commit. An old replica that needs a file fetches a whole one from an upgraded
donor before it refuses it, and then tries the next: 21 times in that run. It keeps running, but once no old donor is left it
stays behind until it is upgraded.

### The review

The server's changes since `80e89cc` were read for lost writes, wrong answers, hangs and reused buffers. That found no bug. It found two
gaps in the tests, which [are closed](test-changes.md#changes-made-while-the-large-swap-was-mended).

### Not covered by it

- No machine was replaced, as no new one could be had. Emptying a voter's disk after a power cut stood in for that.
- The three runs on separate machines come to 23 minutes and 23 installs. Their power cuts never tore a 4 KiB block, and none
  fell between the rename and the reset of the log. Those cases rest on the crash-point tests.
- The load was at most about 6,000 requests a second from one process, and no file was 8 GB. So refusals under overload
  and the leader's write window were hardly exercised, if at all.
- A put of ballast whose outcome is unknown could apply twice, or a refused one once, unnoticed.
- The time was only set forward, and back to where it was.

## The first check

### Two changes to the harness after failed runs

**8331fdd, matching deletes of unknown outcome: as strict.** A delete still explains at most one revision, must have been
sent before that revision was seen, and must make exactly its changes. Only the search differs: it now finds a
one-to-one assignment whenever there is one. The new path skips the test of real-time order, but "sent before it was
seen" is the same condition. We took out four of its rules in turn. The doctored histories noticed two, and missed the
sending time and the exact changes, so each of those now has a case (1c98059), which fails without its rule.

**d2939f3, waiting for a defragmentation: as strict on every promise.** The limit is still one minute in all. One thing
passes that failed before: a single call that takes 3-60 s, on a small file too. Nothing promises 3 s. Going by the
member list alone is stricter. The commit also changes a wait that its message does not mention, but that applies only
once a run has failed.

### The run on separate machines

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
had 7.8 GiB, less than [operations](../../docs/operate/install.md#what-each-machine-needs) asks for, and one receiver refused two offers for lack of room.
That voter's later transfers were all broken by cuts, so it stayed behind for two minutes, until its machine was replaced.

### Runs on one machine

All on a busy shared machine, with `swapline torture`, which also judges freezes.

| Commit | Options | Runs | Faults | Installs | Acknowledged writes | Reads | Slowest read | Broken |
|---|---|---|---|---|---|---|---|---|
| 2f1da35 | `--duration 60s --rate 500 --read-replicas 2 --seed 7200`, two at a time on six cores | 26 | 2,099 | 1,196 | 206,955 | 448,319 | 317 ms | None |
| 2f1da35 | `--secure --read-replicas 3 --ballast-mib 1000 --seed 31 --rate 2000 --duration 90s` | 1 | 66 | 19 | 48,977 | 109,143 | 302 ms | None |
| d93372b | The same | 1 | 82 | 21 | 48,942 | 108,508 | 301 ms | None |
| d93372b | `--duration 60s --read-replicas 2 --seed 7100`, stopped when the server changed | 2 | 165 | 87 | 32,092 | 71,148 | 301 ms | None |

A rehearsal of the recording on that machine passed, but for 3 s all eight replicas were silent at once
and 94 reads took over 500 ms. Starvation is the likely cause; it was not proved.

### Not covered then

- The run on separate machines was one run of eight minutes, with 8 completed installs. Three attempts to cut the power at
  a named step of a voter's swap missed, because no swap reached it in time. Those steps rest on the crash-point tests.
- Its power cuts never tore a 4 KiB block, and any sync saved all renames. The crash-point tests simulate harsher cuts.
- Rewrites of the ballast are not recorded. If every replica lost the same one, nothing would notice.
- The load was about 5,000 requests a second from one process, not the fleet's 66,000 from 40,000, and no file was 8 GB.
- The time was changed on one machine, for 11 s, and no test in the repository changes it. Certificates stayed valid
  throughout. The guarantees said that only tokens depend on the time; TLS does too, and they now say so.

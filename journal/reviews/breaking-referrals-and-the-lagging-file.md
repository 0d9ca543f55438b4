# Trying to break referrals, the lagging file and the last changes to serving

**Status:** current as a record.

A model that wrote none of these changes read them, from ae797b5d to 333452ff, and ran stories on real processes. The machine was overloaded, so nothing here judges speed.
It found no lost write, no leak and no wrong answer. The stories were not kept as tests, since each takes 7 to 25 s.

## What it found

| Fault | How it showed | What became of it |
|---|---|---|
| A command that spills could be lent a file that lagged. Nothing commits during a loan, so a stop then waited 10 s and reported an error. The log had every write | Reading, and then `TestCloseDropsABatchThatSpilledWhileTheFileLagged` | The lag ends before the loan (333452ff) |
| `torture run --secure --client` reported that writes with an ID ended unknown | Seeds 77101, 77103 and 77104, on starved cores. The proxy's caller sent its first writes with no token. A fault left them in doubt, and their repeats were refused, which [the manual](../../docs/operate/client-and-proxy.md) names as a limit | That caller logs in first. The checker is unchanged. No second reader has seen this |

Two of those runs also had four reads each that waited 0.5 to 1 s, at a load average of nearly 300. All four seeds passed later, with shorter runs on a calmer machine.

Seed 77303, with `PRETEND_HEAVY`, failed at idle priority and a load average of about 100. One replica froze for a second. And 49 writes at the partial replica counted as unknown during a loss of the leader.
Those that the report shows were never sent: a new connection got no greeting in time. Starvation is the likely cause, but that was not shown. The seed passed on two cores at the usual priority.

## What held

| Change | Story |
|---|---|
| Previous values from the borrower's file (304d7c7b) | Random puts, deletions, revoked leases, and keys that change twice in a revision, with values that differ little. Four watches (previous values, none, a filter, fragments) matched the leader's, event by event. The borrower was a voter, a read replica or a partial one: plain, compacted before or during its absence, defragmented or restarted. 13 of the 15 borrowed events, and none fell back to whole ones |
| The same, beside release 5 | It was the lender, and then the borrower. Only 39 to 60 events were borrowed in each of four runs, so this is weak evidence |
| Copies of rights (3e34ec3c) | After 150 reads at each of five replicas of all kinds: a revoked permission or role, a deleted role, a block, a new password, a user made anew, an unbound pattern. Each refused the next read and write everywhere |
| The last long header (b64f3878) | On the connection that had just carried a JWT: copies with one character changed, longer, shorter, and another name's. None passed, nor did the token after it expired |
| Pieces side by side (430d8903) | 6,000 puts at once on disks with 300 ms syncs, while the leader was killed or moved, through a follower and through our client. In 12 runs each put was acknowledged, and applied once at that revision |
| The proxy's encoded backlog (ffa4ba5a) | Eight slow watchers of 545 events of up to 100 KiB, with and without previous values, fragments and a filter. Through 36 kills of their replica, each got exactly the leader's events |
| The lagging file (06b52155) | 24 existing stories with `PRETEND_HEAVY`: stops and crashes in jobs, swaps, archives, copies, purges and the quota. And `torture run` with it, seeds 77201 to 77204, 77301 and 77302 |

Only read, with no fault seen: 0dc1c9e7, 0b4c771e and c0b34ccf.
Not tried: referrals across a restore or a fork, and a lag on a disk that is really slow or fills up. `PRETEND_HEAVY` makes drafts, but no long backlog.

## Changes to existing tests and to the benchmark

No check of right answers is weaker. A search found no test that still looks for a message which has been reworded. These are less strict than before:

| Commit | What | Judgement |
|---|---|---|
| 631ce81c | Three tests of watches run with an election timeout of 5 s | Their checks are the same. But `TestWatchesContinueAcrossAnInstall` no longer shows that a watch outlasts the install at the defaults |
| a4ff611e | A default client's first hedged read may take 1,750 ms, where it was 250 | The client changed, and the test followed. One that probes every second keeps 250 |
| f4190114 | With our client, the gate on a read's wait goes by the bystander while a replica is away | It then judges the servers, and says nothing of that client's waits |
| f4190114 | In the benchmark's test of a killed leader, half of the clients are lean copies, and half of the reads are cached | Fewer calls go through the real client |
| 23696e25 | A removal in a story's set-up is retried | What the test asserts is unchanged |
| 4fbcedd8 | Deleted keys are flushed before one behind them is deleted | A deletion just after many others is no longer covered |
| 06b52155 | Half of the crash points run with a file that lags | Each point meets only one of the two modes |

38281eec and 0c089984 each allow a second outcome, and only with the right value. The waits of 16a74fde mend premises.
c6255f87 makes the benchmark harder, 6a707c61 changes only its start, and 6ebb4960 spares only the load generator's processors.
2b24a0fb needs the generator to be no faster than clientv3. On two busy cores, `BenchmarkBacklog` gave it 546 to 656 MB/s and clientv3 507 to 858. Nobody has compared them on free cores.

# A review of read rounds, rebuilt replies, quick elections and partial replicas

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

A model that wrote none of the code read these, the short job without rests, and the splits of `rpc.Stream` and `raftnode.Node`. It found no lost write and no wrong answer in them.

| Fault | Fix |
|---|---|
| `torture record` waited a minute for a [partial replica](../decisions/topologies/partial-replicas.md) to hash its keys, and then reported a broken promise | The recorder takes the refusal as the replica's word that it is partial. A run with its own cluster does not, so a whole replica cannot escape the comparison there |
| `swapline status` and its page listed a partial replica as a read replica, whose disk an operator may count on as a copy of the store | They name it. In the JSON the role stays, beside `partial` |

## Suspicions that proved wrong

| Suspicion | Why it holds |
|---|---|
| An overlapping round takes a read that came after its index was asked for | A batch takes its items before it runs, and none joins later |
| The poller's prefetch races with a turn | A connection is in one share of a pass, and passes do not overlap |
| A recipe keeps its old floor, and so follows a link to a swept deletion | A rewind stops at a key's first version, whatever the floor |
| A recipe's count is off during a later job | The count takes off hidden changes, and an expiry counts only at its own revision |
| Quotas, `revert`, the archive or a keep-alive's rights, most of which came later, decide by a partial file | Each asks the upstream, or refuses to start. `Within` is false for a request that it does not know |
| The one common entry with an empty value arrives as a deletion | The hashes agreed, after a delta and after a new file |

## What was run

| Run | Result |
|---|---|
| New: five kinds of blow at 15 points in the building of a partial file | All 75 passed |
| New: random ranges and replays, with values of up to 600 kB, at partial replicas that were fed, that leapt and that took a file | The voter's answers |
| New: over 300 replies recalled at each step of a later deletion and expiry, and on both sides of swept floors | The leader's replies |
| A migration from etcd with a partial replica, TLS and users | Passed |
| Four torture runs of 40 s with two partial replicas: two with the race detector, and two with TLS and users | Every promise held, through 112 faults |
| Sixteen new seeds of the simulator | One failed: see below |

Five voters under a checked load had their leader paused, four times for each length, on a busy machine. Every promise held, and a lease of 3 s lasted. The table counts the elections.

| Round trip | Pauses of 150, 250, 350 and 450 ms | Pauses of 600 ms |
|---|---|---|
| Loopback | 0 | 4 |
| 30 ms | 0 | 0 |
| 80 ms | 0 | 0 |

The pauses grew in order, so the voters had learned patience from the shorter ones. A first pause of 350 ms may well cost an election.

## Left as it is

- **Leases before a migration's cut.** `TestPromisesHoldThroughAMigrationWithCrashes` passed 9 runs of 9. With two partial replicas added, on a busy machine, it failed 6 of 11, at voters too, and always before the cut.
  In five a lease ended early. The migration revokes none, and in two etcd's log has a burst of revocations, so the likely cause is etcd#15247. But one run that paused the leader of an etcd alone did not show it, so that is not proven.
  In the sixth, etcd's members applied a revocation up to 3.5 s apart, and a renewal in between was answered with its TTL.
- **Seed 77101** failed once, and passed when run again. A login was refused after 220 ms while a draining leader handed over, with round trips of 30 ms and syncs of 20 ms. The simulator counts that as a failed write in a rolling restart.
- An upstream decides between deltas and a file by its newest floor, not by that of the leap's view. A compaction just after a job can so cost a partial replica a needless file. This was read, and not run.
- Each request for outside events carries every watched range. That was not measured with many thousands.

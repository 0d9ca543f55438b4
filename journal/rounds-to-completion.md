# A read round without a goroutine

## The problem

At a light load a linearizable read took 1.7 ms and a serializable one 0.67, on loopback. Rounds were kept 1 ms apart because each was dear: a goroutine, two contexts,
three timers, and two hand-offs that each [woke a thread](few-processors.md).

## What was built (`73dc427`)

1. The poller sends the poll's questions itself, at the end of its pass.
2. The goroutine that hears the deciding answer starts the next round. If the round has at most four reads, and the file has the index, it answers them from memory.
3. Anything else goes to a worker, which takes up the same round where it stands: a poll that is overdue, an applier that is behind, a cold file, a read replica.

No round sets a timer. The next poll finds the last one overdue, and one timer of 5 ms covers the last of a burst. An overdue poll keeps its number, since any answer
given after it began still counts. Starting afresh would have added a round trip to every read between distant sites.

| A quiet 32-core VM, one run each | Read p50 / p99 | CPU a request |
|---|---|---|
| 16,500 requests a second, before | 1.70 / 3.4 ms | 252 µs |
| After | 1.22 / 2.8 | 288 |
| 70,000, before | 2.30 / 5.5 | 105 |
| After | 2.24 / 5.1 | 101 |

At the light load there are more rounds, one behind another, and that costs more than the saving on each. Beside ZooKeeper the strongest read went to 1.10 ms against 2.31.

## Options not built

| Option | Why not |
|---|---|
| A poll with a lock of its own, fed by raft's published term and commit index | Every change of the [barrier](long-commands.md) would have to publish too, and a missed one is a stale read. The poller tries raft's lock for some microseconds, and otherwise leaves the round to a worker |
| Every round answered where its index is heard | Twelve answers take 0.3 ms, and the leader's entries wait behind them |
| Two rounds in flight | By a queueing estimate, 0.09 ms sooner for two thirds more polls |
| Answers that carry the next question | At most two fifths fewer messages, when every replica is busy |
| A leader's lease | It trusts a clock |

## What is left of a request

The full load at `c205618`, by `perf`, in µs of 103.

| Part | µs | Could it go? |
|---|---|---|
| Sending to clients | 17 | No. On loopback it includes the client's side |
| Receiving from them | 3 | No |
| Peers' sockets | 13 | Only with fewer rounds and batches |
| Scheduler, sleeping and waking | 13 | The same |
| HTTP/2, headers and dispatch | 9 | About a third |
| Looking up and encoding | 10 | It mostly waits for memory |
| Applying, five times | 8 | |
| Collecting | 5 | |
| Raft, the log, leases, watches, flushing and the rest | 25 | No one part is over 4 |

The floor for refusing everything is 23 µs. A connection's first four streams now lie beside it and not in a map (`c205618`), which the profile had at 1.8 µs; that was not timed apart.

# Commands that take seconds

**Status:** replaced by [jobs](jobs.md).

A command of a few bytes can delete or compare every key. In the first release, deleting two million keys stopped reads for 13 s, lost a
lease and took 3.2 GiB. With a million keys and 512 MiB, every replica was killed at each start. A transaction with 127 comparisons over
200,000 keys stopped reads for 3.8 s. [Refusing large deletions](bounded-entries.md) helped only under a memory limit, and an expiry cannot be refused.

There are two problems: the command's writes must fit in memory, and reads must not wait for it.

## Memory

| Option | Why not |
|---|---|
| Cut the command into several entries | It must be one revision, and apply as it did in the first release |
| One range entry in the overlay, which the flusher expands | It is the quickest for a range, but each deleted key has a place in the revision. Every read of the index and of history would need the key's rank, and a lease's keys have no rank in the tree. The flusher would still have to write more than fits in memory, so it needs drafts as well |
| Commit the parts with a cursor, and resume after a crash | The file would hold states that no log index names, and sends and backups would have to know |
| **Spill into extents that no root names** | Chosen |

Only the last was built. A draft is a commit without its root, so the engine gained one method and one number: the last durable commit counts
as a reader until the next. Without that, drafts reuse its extents, and the power-cut test fails at once. The state machine runs the same
code as before, breaking off its scan whenever the batch has 10 MB. That covers ranges, leases, and the first release's unbounded `ignore_value`.

The applier borrows the file while the flusher stands still, so there is still one writer. A draft cannot be taken back. It need not be, since
only a swap or the end of the process abandons a committed command. A command that spills keeps no events: watchers read them from the file.

## Reads

Every replica is busy with the same entry, so there is no peer to ask.

| Option | Why not |
|---|---|
| Answer reads of keys that the command does not touch | The header's revision would be wrong, and reads of the other keys would still stop |
| Answer from the state before it | Wrong once any replica has finished. This was the first idea |
| A second entry that releases the command | It works, but needs a new kind of command, and a search of the log for it in each read round |
| **The leader keeps the read index below the command, and a member tells it before publishing** | Chosen. Read replicas and the read path need no change |

For that, all members must agree on which commands are long. So work is counted, not timed, and the count leaves out what differs between
replicas: whether one builds a reply, and which compacted deletions it has swept. A batch that meets a long command is dropped and begun again,
which wastes some tens of milliseconds and needs no undo.

One deadlock was found on paper, and then by a test with its remedy taken out. Raft holds no election while a change of members is unapplied.
If the leader dies, a follower that waits for its word before that change would wait for ever. So a change of members lifts the barrier.

Taking the followers' call out did not fail the tests under load, as the leader happened to finish first. A test that slows the leader fails three times of three.

## Measured

Three voters under `GOMEMLIMIT=128MiB`, on a machine that was shared with other work. Each replica has a reader and renews a lease of 2 s.
One run each, with `go test -tags faults ./internal/lab/scenarios -run 'Huge|WideComparisons' -v -crowd 2000000`.

| Command | Took | Longest time without a read | Anonymous memory |
|---|---|---|---|
| Deleting 2,000,000 keys, with a read replica | 4.9 s | 319 ms | 120 MiB |
| A lease with 2,000,000 keys expires | 12.5 s with its TTL of 3 s | 317 ms | 112 MiB |
| Replaying that at a start | | Not measured | 89 MiB |
| Replaying the deletion, after all three were killed in it | | Not measured | 95 MiB |
| 127 comparisons over 200,000 keys | 6.2 s | 319 ms. Without the barrier, 5.8 s | 111 MiB |

No lease was lost. The 300 ms are the reads that got their index before the command proved long. They are refused at their limit, and the client's next try is answered.

A watcher of all two million keys got every event in one response, and no replica held over 124 MiB. One that read nothing until 5 s after the
command found its connection closed, probably as a client that had stopped reading.

The first runs with two million keys failed: the command took over 7 s, so its client was told that the outcome was unknown. A write's
limit now counts from the end of a long command. `BenchmarkLongDeletion` also showed 2.3 KB of garbage for each key:

| Change | A range | A lease | Garbage a key |
|---|---|---|---|
| Before | 3.6-4.0 µs a key | 5.0-5.4 µs | 2.3-2.5 KB |
| A flush's lists are sized or doubled | 3.7 µs | 5.3 µs | 1.2-1.4 KB |
| And keys in order are appended to the overlay | 3.3 µs | 4.0 µs | the same |

The disk is far from the limit. One core is: about half of the time is in the drafts, which could run beside the scan.

A deletion just over the limit did most of its work twice: once until it was found long, and once alone. Ten deletions of 10,000 keys took 354-386 ms, against 210-239 ms
on 16c61bb. The index can count a range first, which gives the same verdict sooner, and they now take 276-315 ms.

## Review

A model that had not written the barrier reviewed it. It found no stale read of keys, and two faults, each first reproduced against real processes.

| Fault | Cause | Remedy |
|---|---|---|
| After the leader's death, no write succeeded in the test's 60 s | The deadlock above had a twin: a change of members *ahead* of the command. A voter that catches up gets both in one run, and raft heard of neither until the run was over. With the longest log, that voter could neither stand nor give its vote | Runs end at each change |
| 0.2 s after its renewal, a lease of 60 s had 55 s left | Keep-alives are answered by a forecast, and the timers heard only from the applier. Without the barrier the question would have waited for the renewal | A forecast prolongs the timer first |

Publishing whenever raft has a change unapplied would be shorter, but wrong: the leader lifts the barrier only for commands before the change.

On paper it checked that "long" is the same everywhere. Counts of ranges are of live keys, a short batch never breaks off its scan, and the sweep removes
only the deletions that cost no work. Files, feeds and lent events come from published views. **Any change to that count, in any later release, needs a new cluster version:**
a follower that takes for short what the leader takes for long publishes it unannounced.

The exhaustive search of the read poll, a throwaway program, was given long entries, a published index and the three ways to publish. It checks safety only, and has no leases.

| Members, of which three start as voters | Terms | Changes | Long commands | States | Stale reads |
|---|---|---|---|---|---|
| 3 | 3 | 1 | 2 | 41.8 million | None |
| 3 | 3 | 2 | 1 | 19.8 million | None |
| 4 | 2 | 2 | 1 | 20.6 million | None |
| 4 | 3 | 1 | 1 | Stopped after 200 s | None until then |

It found a stale read with each of four rules taken out: the call to the leader, the lift at a change, holding back only in the command's own term,
and waiting for a later *leader* where a later term might seem enough.

`TestNoReadLacksALongCommandThatAnyClientHasSeenUnderFaults` sends long commands to three voters and a read replica while voters are killed, paused, slowed and cut off.
With `-storm 120s` it checked 18,617 reads around 560 commands. Without the followers' call it fails four times of four. It has no learner, watcher or installed file.

## Still open

- Writes wait for a long command.
- A leader cannot hold reads back for a command of an earlier term. After an election in the middle of one, or a restart of every replica,
  reads stop until a replica has finished. Asking every member what it has published would mend that when all are up.
- A read replica applies the command after its upstream, and passes reads up meanwhile. One that follows another read replica has no peer to ask until that one has finished.

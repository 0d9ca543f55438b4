# From the socket to the proposal and back

**Status:** current.

## The problem

Each write had a goroutine, a context and a timer. It was decoded, validated with maps, and encoded again before it joined a batch, and its reply left in a write to the socket of its own.
On a leader of three, a compare-and-swap made 64 allocations. The window held 4,000 small writes on any machine, which was sized for an applier of 20 µs a write. And a healthy replica refused
writes whenever its reads had been slow for 100 ms: 372,000 of them in one swap of the Kubernetes fleet.

All figures are from a shared machine, with replicas and load on cores of their own and one disk that others were using. Runs last 3 to 4 s, with 40 connections and values of 250 to 750 B.

## Simple writes (`e1ac49c`)

A put, a deletion or a transaction on up to 16 single keys is recognised in its encoded form, and copied once into its command. It joins its batch on the poller, and the batch's goroutine answers it.
A short reply that needs reading, such as that of a failed comparison, is read there too. Tokens are hidden where the write arrives, which spares the leader a copy.

| Option | Verdict |
|---|---|
| Decode on the poller, as `b32ac4e` did | Making the command took 6.2 µs and 21 allocations that way, and takes 0.7 µs and one. That build gained 1% |
| **Recognise only, and leave the rest to the usual handler** | Chosen. A fuzz test requires the two ways to agree |
| Several commands in one entry | Not built. It would save raft's 2 µs a write on the leader, but the applier, the ledger and the log's length all count entries |

By itself, at 50,000 compare-and-swaps a second on three replicas and six cores, in turns:

| | Before | After |
|---|---|---|
| CPU a request, all replicas | 100, 99, 99 µs | 90, 90, 85 µs |
| Write p99 | 56, 78, 64 ms | 25, 36, 36 ms |
| Read p99 | 32, 41, 26 ms | 12, 22, 19 ms |

Five replicas on nine cores, at 45,000 a second, went from 165 to 145 µs in one pair. With the applier's changes and plain results, a write now makes 19.5 allocations on the leader and 17.6 on a follower,
against 64 and 52, watchers included. Five or so are this path's, and those only where the client is. Plain results were not measured apart.

## The window (`19de8ee`, `9065d64`)

A small write now costs what the applier has lately taken for an entry. A full window is a commit's time and 25 ms of applying. The first part keeps the applier fed, and the second is what a read may wait.
Wide commands and keep-alives keep their fixed costs, since a speed measured on small writes says nothing of them. The overlay is asked only for the bytes that will come, where it used to be asked for the cost.

| Step, by itself | Load | Before | After |
|---|---|---|---|
| The applier's speed | 130,000 puts/s, five replicas on 12 cores, one pair | Write p50 70 ms, read p99 88 ms | 26 ms, 37 ms |
| A measured commit time | 170,000 puts/s offered, three replicas on six cores, two pairs | 78,000 and 88,000 answered, read p99 96 and 80 ms | 97,000 and 109,000; 119 and 98 ms |

The first step took the commit's time from the health judge. That was a wrong guess: the judge has the disks' best pace, under 1 ms, while a commit under load took over 10.
The applier was then 57% busy with writes waiting a second outside the log. In the Kubernetes fleet at 200,000 machines on 13 cores, no batch waited 20 ms for the window.

## Refusals

- **A throttled write waits in a line** (`352aaff`), for 1 s, or 200 ms once the line has stood for 3 s. No run here showed its gain: the quicker applier had already ended the refusals at 110,000 and 160,000 machines on six cores.
  In a lasting overload of three replicas on one core, 48,000 and 53,000 of 90,000 writes were refused, against 54,000 and 69,000, and the rest took longer.
- **At most 24,000 writes wait at a replica** (`26e794f`). In the overload above of 170,000 a second, writes had taken all 32,768 calls, and a third to a half of the reads were refused. None was at 230,000 afterwards.
- [One client's flood](../../bugs/memory-budget/large-writes-get-small-ones-refused.md) no longer spends others' memory.

## What is left

Five replicas on 13 cores at `0b3be6f`, one run each:

| Offered, a second | Refused | Write p50; p99 | Cores busy |
|---|---|---|---|
| 110,000 compare-and-swaps | None | 16; 72 ms | 9.9 |
| 160,000 puts | None | 160; 233 ms, so at the edge | 11.0 |
| 230,000 puts | 41% | 0.8; 1.2 s | 11.0 |

An overload so costs some throughput, since refusing is not free. These were not run on 24 cores.

At 130,000 puts a second, this path was about 11 of the cluster's 80 µs a write, sockets included. Work under the leader's raft lock took 31% of a core: a third of it sending, and a fifth raft's copy of each entry.
By that arithmetic the lock would fill at about 400,000 a second. The appliers and flushers take most of the rest.

The `writes` case of `.ci/overload`, three replicas on one core, misses the 500 ms before and after these changes. Its longest read was 0.7 to 2.4 s in three runs before, and 0.7 to 1.5 s in seven after. The cause was not sought.

# The cost of a batch

Shorter [waits](write-waits.md) had made batches more and smaller, and a request's CPU rose from 134 to 162 µs. This entry is about making each batch cheaper, and
about where a write's time then goes.

No figure here is from a quiet machine. "The shared machine" has 32 cores, at load averages of 15 to 55, with five replicas and their load on six of them.
"The VMs" are six machines of eight virtual cores, each running five replicas and the load. They saturate at about five busy cores, and one binary's median
varied by a third between runs. So counts and CPU are to be trusted before times.

## What a batch cost

At 1,500 writes a second and nothing else, five replicas used 3.3 cores for about 800 batches. That is 4 ms of CPU and 65 sleeps of a thread for each.

| For one batch, from one follower's client | Before | Now | Floor |
|---|---|---|---|
| Raft's messages | 12 | 8 | 8, if every replica must hear at once |
| Syncs | 5 | 3, and 40 a second at each other voter | 3 |
| Times that some replica is woken from outside | 20 | 14 | 14 |
| Hand-offs between goroutines, from the request to the reply | 10 | 6 | 1, to the sync |

Each waking finds cold caches: matching one event against 800 watchers took 9 µs. So the profile is flat, and the way to save is to wake less.
With `GOMAXPROCS=1`, where a hand-off wakes no thread, one run saved only 15%.

## Only a majority is in a hurry

The leader sends a small batch at once to the two followers that won the last race. The other two get it with the news of its commit, and sync within 25 ms (`e2ebabb`, `raftnode/standby.go`).
No message is new. A follower goes by what it sees, so either end may be the first release.

| Option | Verdict |
|---|---|
| Send to all at once, and tell two not to hurry | Not built: it needs a new flag, and saves four wakings of the six |
| Take the followers in turn | Not built: one slow disk or distant site would then delay every other batch |
| **Keep the winners of a race, run every 100 ms and after a late batch** | Chosen |

A batch is late after twice a race's usual time and 0.5 ms. It then goes to everyone, so a follower that stops costs one batch that much. On five separate machines 22 and 33 of
about 7,000 batches were late, and 231 with disks that were out of requests.

| The VMs, median of three, two VMs | All at once | With followers standing by |
|---|---|---|
| 500 writes/s: CPU a request | 4,062, 3,574 µs | 3,444, 2,979 µs |
| 1,500 writes/s: CPU a request | 1,918, 2,350 µs | 1,733, 2,073 µs |
| The same: syncs a second, a replica | 984, 839 | 584, 533 |
| The same: write p50 | 2.02, 3.07 ms | 2.24, 2.94 ms |
| The same: write p99 | 4.7, 6.9 ms | 5.6, 6.9 ms |

I had expected a third off the CPU, and got 10 to 17%. A commit now waits for the slowest of three syncs and not the third of five. On one shared disk, fewer syncs make up for
that. On separate disks they would not, and the one pair of runs below had a median 1.3 ms worse and a p99 12 ms better.

When a leader dies, those that stood by may lack its last batch, and cannot win. So a voter that meets a candidate with a shorter log stands 10 ms or so later for each rank, and not 50.
With the leader killed at 2,500 writes a second, writes resumed after 43 to 64 ms in six runs, and after 48 to 76 ms before these changes.

## Syncs without a blocked thread: taken out again

A goroutine in `fdatasync` wakes the runtime's monitor, which takes its processor away. A loop that wrote and synced 3 KB every 2 ms, in two runs:

| | The process's CPU, µs | Sleeps | p50, µs |
|---|---|---|---|
| Write, sync and mark, as the log does | 372, 472 | 9, 12 | 440, 651 |
| The same as raw calls, which would freeze the process on a hung disk | 198, 219 | 3 | 387, 520 |
| Write, then the kernel's asynchronous sync and an eventfd | 154, 161 | 4 | 414, 471 |
| `O_DIRECT` and `O_DSYNC` | 296, 346 | 8, 9 | 339, 411 |

The asynchronous sync went into main (`73ed5b4`), and took 6 to 11% off the replicas' CPU at light loads on five of six VMs. That was mostly bookkeeping. The whole machine's
CPU was higher on four of the six, because kernel threads now did the work, and the median write was 0.07 to 0.5 ms slower on five. It was removed in `9a08755`.

## Fewer goroutines, and less to allocate

| Change | Gain |
|---|---|
| Appends are coded by hand, and a link reads into one buffer (`e2ebabb`) | Decoding was 2.3% of a light load's CPU, and is 1.5% of a smaller total |
| A forwarded batch joins the leader's on the connection's reader (`b4361fe`) | Two hand-offs. Not measured alone |
| A small write joins its batch on the poller, and the batch's goroutine answers it (`aa1922b`) | No goroutine, context or timer for a write. Its CPU fell by 1%, which is inside the noise, and I had expected 5% |
| A pump grows its stack in one step (`50205ca`) | Growing stacks fell from 2.3% to 1.1% |
| An overlay's nodes and keys lie in slabs | Adding a key fell from 2.9% to 1.8%. `BenchmarkBatch` went from 7 allocations to 4, and its time did not move |
| Watchers are found by hash (`1113fc5`) | Matching had been 3%. With the slabs, 6,000 writes and 4,000 keep-alives a second took 430 µs a request against 446 |

Over five replicas a write allocates 54 KB in 388 pieces at 1,500 a second, where `1a11b0e` took 60 KB in 481. At 6,000 it is 38 KB in 127, against 41 KB in 193.
The goal of 12 KB is missed by far. Values average 1.4 KB, and each replica keeps one in its log's tail and again in a record, which is 13 KB. The forwarder, the leader, raft's own copy
and the watcher's event add 5 KB. Going lower needs records that point into log entries, which is another overlay. Allocating and collecting are about 8% of a write's CPU.

## Where the time goes

Runs on a busy machine could not show 0.1 ms. So one binary switched between variants every 100 ms, in all five replicas at once, and timed each write from its arrival to its reply. Variants
that should be equal then differ by about 50 µs. At 1,500 writes and 5,000 reads a second, on the shared machine:

| Variant | Write p50, µs | Cores |
|---|---|---|
| The leader keeps one batch in flight | 1,942 | 3.21 |
| **Four may be in flight, under 2,000 writes a second** (`f7f14b9`) | 1,769 | 3.34 |
| That, with every batch sent to everyone | 1,760, and reads 110 µs slower | 3.59 |
| That, with the leader applying before it tells the followers of a commit | 1,785 | 3.32 |
| That, without the log's mark after each sync | 1,824 | 3.36 |

In other runs, `O_DIRECT` gained 30 µs and a third processor lost 80 to 100. None of these reached main, as each is a few lines that gained nothing.

| Part of the 1,769 µs | Median |
|---|---|
| Four crossings between replicas, with their wake-ups | 660, from 335 for the two that were timed |
| One sync | 420 |
| Waiting for a running sync, and for the slowest of three | About 350 |
| Sending the appends, applying, and sending the commit | 220 |
| The hand-offs to the batch's goroutines and back | 50 |

So the floor for this path is about 1.3 ms here, before the client's own two crossings, and half of ZooKeeper's 2.4 ms is below it. Proposing and answering on the goroutine that read the message would save the last
row, and need a second copy of the rules for resending. It was not built. Nor do commit notices wait for the next append, unless both arise in one step of raft: reads at the followers would wait with them.

At 6,000 writes and 4,000 keep-alives a second, with the waits of the full load, the six cores were nearly full:

| Variant | Write p50, µs | Keep-alive p50, µs |
|---|---|---|
| A follower keeps two batches in flight | 4,274 | 5,049 |
| **Four** | 4,019 | 4,971 |
| That, with the leader's batches 0.84 ms apart and not 1.26, or with no such spacing | 4,069, 4,031 | 5,047, 4,993 |
| **That, with a follower's keep-alives 0.84 ms apart and not 1.26** | 4,129 | 4,826 |

With 3,500 writes a second the last change took keep-alives from 3,776 to 3,320 µs, and no spacing at all gave 3,334. They stay 0.7 ms behind writes, which is their wait in the leader's renewer.

## Disks with few requests

Five replicas on separate machines 2 ms apart, at 6,000 writes, 4,000 keep-alives and 10,000 reads a second. One run each. "Now" still had the asynchronous sync, and one batch in flight.

| Cap | | Disk writes a second | Log syncs a second | A commit of the file | Write p50, p99 | CPU a request |
|---|---|---|---|---|---|---|
| 3,000 and 125 MiB/s | `1a11b0e` | 1,663-1,809 | 682-754 | 36-60 ms | 12.3, 37 ms | 409 µs |
| | Now | 651-1,643 | 245-671 | 23-64 ms | 13.6, 25 ms | 314 µs |
| None | Now | 596-1,372 | 216-538 | 17-61 ms | 16.9, 29 ms | 302 µs |
| 1,000 and 125 MiB/s | Now | 967-1,000 | 373-393 | 27-79 ms | 14.6, 41 ms | 303 µs |

The log has one request outstanding, so when a disk runs out the batches grow, and the file keeps its pace. No rule was needed.

## Each feature, and idling

On one VM, in turn, with the asynchronous sync still in:

| Workload | 16c61bb | `1113fc5` | etcd |
|---|---|---|---|
| writes | 7.38, 6.90, 6.40 s | 5.37, 5.65, 5.59 s | 14.9, 15.0, 14.2 s |
| compare-and-swap | 2.69, 3.14, 3.00 s | 2.30, 2.42, 2.26 s | |
| range-deletes | 374, 383, 393 ms | 267, 278, 332 ms | |
| lease-expiry | 1,820, 962, 1,110 ms | 970, 578, 584 ms | |

A mass expiry had paused for 5 ms after each entry, and now counts the entry's own time towards that.

Writes alone are 2.7 times etcd's, against a goal of 5, on cores that the clients share and fill. Of the replicas' 118 µs for a write, applying was 40%, flushing 14% and raft with its log 19%.
Taking the goroutines away and putting the overlay in slabs were the two attempts, and the second changed nothing here (5.52, 5.52 and 5.78 s before it). Five times would need an applier that takes under 7 µs, and it took 9.

Idle read replicas of this build and of 16c61bb, side by side, each used about 0.4% of a core. The goal was 0.5%, and nothing was changed for it.

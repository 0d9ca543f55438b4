# Putting reads first on a processor that is short

**Status:** replaced in part by [one admission table](one-admission-table.md).

## The problem

One-core read replicas that had just restarted kept reads waiting for 0.9 to 2.7 s ([many-machines](../../measurements/many-machines.md)).

To reproduce it, a read replica with a 1.4 GB file was pinned to one core, beside a real-time loop that took two thirds of
it. It was killed for 3 s under 1,500 writes a second, and 1,667 clients with a watch, a lease and 625 reads a second came back.
In the harsh form they have no other endpoint, so some 2,000 reads are waiting when it opens, and each refusal is retried in 25 ms.
Every figure here is from a busy shared VM, and is the longest single attempt at a read unless it says otherwise.

## Where the time went

I expected cold pages, the accept queue or the collector. A CPU profile, taken like the first trace beside two ordinary busy loops, was flat: 22% in the check of the file at start, 10% in
watch replay, 8% flushing, 7% applying, 7% in the poller. The runtime's trace showed that the cause was order, not amount.

- A read needs a processor about seven times: the poller, its round, the peer's writer and reader, the round again, the answer, a
  flush. Go's run queue has no priorities, so each time it waited for all of it.
- That queue held 450 to 630 goroutines on average, mostly handlers of new streams and lists, and bulk tasks that each ran for 10 to 20 ms.
  The poller was runnable and not running for 65% of the time or more, and single waits reached 480 ms.
- Rounds then ran out of time inside the process, the reads were refused, and their retries kept the queue long.
- With an empty disk, reads took 5 s. The transfer's goroutines wake one another, so the processor's own queue never emptied. Go
  takes from the global queue, where the network's wake-ups go, only at every 61st switch. The poller waited a second for one turn.

## What ships

| Piece | Where | What it does |
|---|---|---|
| Turns | `cores/turn.go` | Scans, replay and the check at start yield every 0.5 ms, a few tasks at a time. Applying, flushing, transfers and TLS handshakes yield every 4 ms |
| Rests | `cores/queue.go` | If the yield was slow and requests have queued for 40 ms, that work also sleeps: up to 200 ms in the first 1.5 s, and then 30 ms for the second kind |
| Lines | `workers/line.go` | Each method's handlers join the run queue 16 at a time. A call that has waited 1 s, or 200 ms in a lasting shortage, is refused. Keep-alives and reads of one key pass |
| Paced accepts | `rpc/accept.go` | Accepting is bulk work too. A gRPC client makes no call until it is greeted |
| Short stretches | `rpc/poller.go` | The poller yields every 5 ms within a pass, so that the rounds that it has started can finish |
| Held refusals | `replica/throttle.go` | For 2 s after a slow lap, no read is refused sooner than 150 ms. That cut the retries of a starting replica from about 5,000 a second to 2,000 |

With a free processor a yield returns at once and nothing rests.

## What was tried, in order

The harsh form. The first ten rows used a client that sent reads before it was greeted, as grpc-go does not.

| Design | Longest read in each run |
|---|---|
| `b9ed5fa` | 1.65 s; 5.0 s with an empty disk |
| The same with `GOMAXPROCS=4`, leaving it to the kernel | 2.79 s |
| Lines, and turns for scans and the check | 582 ms; 5.0, 4.1 and 5.0 s with an empty disk |
| Turns for the rest as well | 855, 826 ms; 671, 716 ms with an empty disk |
| The same with `GOMAXPROCS=2` | 1.17 s; 1.70 s with an empty disk |
| Short stretches, with no rests | 1.29, 5.0, 2.14 s: the poller's share fell to a tenth |
| The port closed until the replica has caught up | 855, 715 ms, and more reads piled up meanwhile |
| Rests of 200 ms | 473, 553, 695, 496 ms |
| Both of those | 643, 841 ms |
| Rests only late in each lap | 677 ms to 1.26 s in six |
| Rests through a burst, and a client that waits to be greeted | 617, 413 ms |
| Paced accepts as well (`f00518d`) | 408, 397, 428, 737 ms; with an empty disk 272, 266, and 681 ms in a storm of retries that lasted |
| That storm refused with a code that is not retried | 622, 690 ms, and thousands of reads failed |
| Short stretches instead, of 4 ms (`ec7afca` has 5) | 418, 448 ms, and no linearizable read was refused for good by the server |
| No rests for applying and flushing | 1.61 s, 1.17 s, 487 ms |
| Rests of 30 ms for those, made up for in longer turns (`5b88cce`) | 396 to 747 ms in six |
| The same after an onset of 1.5 s (`2be5dac`) | Below |

The 30 ms rests are there because with 200 ms a replica under lasting overload never caught up. None of the losers was landed.

## Measured

Both sides used the same client. Pacing moves some waiting from reads to connections, so both are given.

| Case | `b9ed5fa`: read; connection | `2be5dac` and later: read; connection |
|---|---|---|
| Clients have a second endpoint | 413, 458, 513 ms; 0.27-0.34 s | 269-364 ms in six; 0.35-0.71 s |
| The harsh form | 1.44, 1.89, 3.39 s; 0.96-2.3 s | Median 402 ms of 15; **five over 500**: 507, 515, 522, 533, 997 ms; 0.56-1.9 s |
| The harsh form, empty disk | 5.0 s; 1,639 dials timed out | 236, 252, 454 ms; 0.18-0.52 s |

In the run with 454 ms, 975 linearizable reads were refused until their deadline, so a storm of retries can still last some seconds.

On 24 real one-core read replicas, restarts gave up to 0.79 s at `98b722c`, and were all under 500 ms at `4c5c6ec`.

**The cost.** With 40,000 connections at 0.4 of the rates on eight cores, a request took 157 and 167 µs at `b9ed5fa`, and 169 and 156 µs at
`03d2e69`. The read p99 was 8.1 and 8.5 ms, against 8.5 and 7.8. Writes alone, compare-and-swap, paged lists and watch replay were
no slower in two alternating pairs. On the contended core a transfer takes 19 s, where the core's share would allow about 6.

## TLS

With RSA-2048, the harsh form gave 5.0 s at `b9ed5fa`, and 3.0 and 4.5 s with all of the above: handshakes pass their slot from one to
the next, as the transfer's goroutines do. Making them take turns gave 417 to 537 ms, but only 10 to 25 clients connected in 14 s
(41 at `b9ed5fa`). Each step of a handshake went to the back of the queue, so all outlasted the client's 5 s. The latest to ask now goes
first (`03d2e69`). Reads took 314, 587 and 759 ms, and about 900 clients connected in 20 s.

## What is still missed

The misses are all in the first second. Its trace has the poller and the answers to the 2,000 waiting reads, beside the collector and
bbolt's commits, which do not yield. Those reads alone are about 100 ms of CPU, or 300 ms at a third of a core, and refusing one costs
nearly as much as answering it. Shortening the time allowed for forwarding by the last lap changed nothing (397 and 502 ms).

Lasting overload is in [overload](overload.md#with-reads-first).

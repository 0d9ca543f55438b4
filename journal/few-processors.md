# Few processors, and more on loan

## The problem

A request cost a fifth more CPU than in the first release, and the profile looked flat. Sorted by goroutine and not by function, it was not: at 16,500 requests a second,
Go's scheduler, its monitor and the calls that wake threads took 183 of 425 µs.

Whenever one goroutine readies another, or sets the earliest timer, and a processor is idle, the runtime wakes a thread. On a virtual machine that is an
interrupt to a halted core. The thread usually finds nothing, spins and sleeps. If it does take the work, it does so with a cold cache. A replica kept six
processors and used under two, so every hand-off paid.

## What the number of processors does

Five replicas on 20 cores of a 32-core VM that ran nothing else, data in memory, one run of 6-10 s each, at `1a11b0e` with the poller's wait fixed.
Latencies are p50 / p99 in ms, and include about 0.25 ms of the load generator's lag.

| Load | Processors | Wait | CPU a request | Linearizable read | Write |
|---|---|---|---|---|---|
| 16,500 a second | 6 | None | 368 µs | 1.95 / 4.0 | 2.18 / 4.4 |
| | 2 | None | 275 | 1.76 / 3.9 | 1.79 / 4.2 |
| | 1 | None | 251 | 2.05 / 8.5 | 2.50 / 11 |
| 70,000 a second | 6 | 1 ms | 131 | 2.56 / 6.1 | 5.50 / 9.7 |
| | 3 | 0.5 ms | 120 | 2.18 / 6.5 | 3.52 / 11 |
| | 2 | 1 ms | 93 | 2.30 / **16** | 5.50 / **30** |
| | 1 | 1 ms | 64 | 34 / 287 | 68 / 1,110 |

Two processors are best for CPU and the median. Their tail comes from a flush, a scan or a collection, which takes one of the two. Go looks at the network
only when a processor has nothing to run, or every 10 ms.

My first trial seemed to halve the CPU on one processor. It was confounded: the wait follows the rate for each processor, so that run also waited 1 ms.

## The choice

`cores.Fit` keeps the count at what the requests use, from two. Bulk work borrows one more while it lasts, and so do the poller's helpers, which is how
a sudden crowd gets processors within a pass and not a period.

The count cannot change during a collection, and with two processors the runtime marks on each in turn, for up to 7 ms at a time and 111 ms in all. With four it gives marking one
of its own, and takes 36-58 ms. So the server starts each collection itself, just before the runtime would, on four.

| Step, by itself | CPU a request, full load | Read p99 | |
|---|---|---|---|
| Before | 116, 120 µs | 5.0, 5.1 ms | 337 µs at the light load |
| The first fitter (`49d0358`) | 111, 117 | 5.3, 5.5 | 289. The count stood at three to five |
| Loans only for real pieces of work, and a collection not taken for load (`b409c59`) | 101 to 89-95 | 5.1 to 5.5-6.3, and once 13.6 | Other work on writes landed between the two rows |
| A fixed three, for comparison | 101 | 5.6 | |

- The first fitter lent a processor at the end of every `Turn`. The applier's and the hub's turns span their sleeps, so the loan never ended.
- It also saw a collection's four busy processors as load, and doubled for a second after each.
- Collections began at 0.8 of the way to the goal. A trace showed the runtime getting there first on the leader, which allocates fastest. It never starts
  before 0.7, so now they begin at 0.62 (`5441e13`). By arithmetic that is a third more collections, about 1.3 µs a request, and a lower peak.

| Not built | Why |
|---|---|
| Goroutines that hold the spare processors in raw system calls | It saves stopping the world for each change, but the runtime preempts them every 10 ms |
| One processor at a light load | A log sync holds it, and the tail doubles |

## The wait

With the request cheaper, the poller's wait was measured again. ZooKeeper's driver, 66,000 requests a second on a disk, 5 s steps, one run each.

| Poller; leader's batches | CPU a request | Strongest read p50 | Write p50 | Local read p50 |
|---|---|---|---|---|
| 1 ms; 3 ms | 77 µs | 1.65 ms | 4.84 ms | 1.16 ms |
| 0.5 ms; 1.5 ms | 91 | 1.25 | 3.51 | 0.75 |
| 0.3 ms; 1.5 ms | 100 | 1.14 | 3.41 | 0.61 |
| ZooKeeper 3.8 | 218 | 4.58 | 3.93 | 0.73 |

In the main benchmark the same three took 89, 109 and 123 µs. These builds synced through the kernel's threads, whose CPU is not counted here; that was later taken out.

So the first release's CPU can be cut by a quarter, or its latency by more than half, but not both. Being behind no peer comes first. The wait is now 0.4 ms at the
fleet's load, and reaches 1 ms at twice that (`1bc5ff4`), where CPU is what limits the load.

## TLS between replicas

Under TLS each frame woke a writer goroutine, and each ordinary system call woke the runtime's monitor: 21 and 15 of 222 µs, in a profile on a busy machine. The socket under
TLS now makes the same raw calls as a plain one, and keeps what the kernel has no room for (`6243540`).

# Tuning Go's runtime to a fleet's load

**Status:** current.

## The problem

At a quarter of the load a request cost 345 µs, against a goal of 270, a third of etcd's. At the full load the read p99
was 13 ms against a goal of 10.

A `perf` profile of all five replicas at a quarter of the load, on a busy shared machine, had 22% in the scheduler, 13% in the
links between replicas, 10% in the runtime's monitor thread, 9% in the collector and 8% in answering reads. Two kernel
functions that put threads to sleep and wake them were 31% by themselves.

## What was changed

| Change | Why |
|---|---|
| One poller (`c5e3229`) | 24 processors meant two pollers, each with its own 2 ms beat, and so 1,000 read rounds a second. One poller cannot read 70,000 requests a second, so a pass of 128 sockets or more is shared among goroutines. Aligning two beats was not built: whichever poller finished first would start a round |
| Raw reads and writes on peer sockets (`267d58a`) | An ordinary system call wakes the monitor thread, which then polls every 20 µs. It fell from 10.4% to 5.6% of a smaller total. Connections under TLS still use ordinary calls |
| No goroutine for a flush (`c5e3229`) or a serializable read (`a4a84f5`) | Each was a wake-up |
| A paced collector (`9aaeac6`) | Marking 8,000 idle connections takes about 150 ms of CPU, and a 70 MB heap was collected once a second |
| Fitted processors (`01ad447`) | See below |

The first three, with an early pacer, took the busy machine from 392 to 322 µs, one run each. They were not timed apart.

## Measured

Five replicas on 24 cores of a 32-core VM that ran nothing else, the load on the other 8, 1 GB of values, 10 s of steady load.

| Commit | Load | CPU a request | Read p99 | Anonymous memory |
|---|---|---|---|---|
| `4861fc3` | Quarter, clientv3 | 316-366 µs | 8.5-11.5 ms | 222-228 MB |
| `9aaeac6`, before its rebase | The same | 234 µs | 6.1 ms | 330 MB |
| The same, `GOMAXPROCS=6` | The same | 239 µs | 5.9 ms | 323 MB |
| `dd9010c` | The same | 215 µs | 5.4 ms | 314 MB |
| `a76cc3e`, contended host | The same | 263 µs | 9.2 ms | 309 MB |
| `c88681f` | Full | 152-159 µs | 12.5-14.3 ms | 355-388 MB |
| `9aaeac6`, before its rebase | Full | 151 µs | 14.3 ms | 409 MB |
| The same, `GOMAXPROCS=6` | Full | 122 µs | 8.7 ms | 393 MB |
| `be66a2b`, 24 processors | Full | 107, 113, 101 µs | 9.7, 10.2, 8.7 ms | 326-330 MB |
| `a4a84f5`, fitted processors | Full | 112, 111, 106 µs | 7.9, 7.9, 7.2 ms | 321-325 MB |
| `a76cc3e`, contended host | Full | 123 µs | 9.7 ms | 330 MB |

In the swap of that contended run at a quarter of the load, one read took 514 ms, and the p99 was 139 ms. Like the 777 ms of an
earlier contended run with stock clients, it is not explained.

`be66a2b` and `a4a84f5` alternated, and the second also has the change to serializable reads. `be66a2b` and later have
other work on the write path and the file too, so only that pair and the pairs on one commit compare like with like.

## The collector

`wake-ups.md` turned down `GOGC=250`, because it multiplies a large heap as well. The pacer raises GOGC only as far as a
heap of 256 MiB or five seconds of allocation, whichever is less. An idle replica stays small, and one with over 128 MiB live is
collected as before. The price is about 100 MB at a quarter of the load, and 200 MB with few connections.

- The first pacer aimed at 2 s and used the last cycle's rate. One scan allocates some 30 MB at once, so GOGC swung up and down,
  and the collector's share stayed at 10%.
- The pacer hears of a collection through a cleanup, which runs only when the sweep reaches it. Until then the old GOGC
  applies to the new live heap. A fault test saw 574 MiB. A raised GOGC now comes with a soft limit of 384 MiB (`d5046be`), and
  [since then 304](../reads/crowds-of-readers.md#the-rise-was-free-pages).
- A ballast would need no such limit. It was not built: it counts against `GOMEMLIMIT`, and resizing it may touch its pages.

## Processors

The collector marks on every idle processor that the runtime has. Five replicas on 24 cores each have 24, so any one
collection fills the machine for 10-20 ms while the others' reads wait. That is the likely reason for the difference above; no
trace of the kernel's scheduler was taken. A replica on a machine of its own should gain nothing.

A fixed cap would limit a large machine, so the number follows the load: from six, doubling when 70% are in use or when
goroutines queue, and halving after 2.5 s of calm. The cost is that a sudden large load waits 250 ms for each doubling.

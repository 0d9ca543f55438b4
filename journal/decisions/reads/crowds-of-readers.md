# 20,000 reads in flight

**Status:** current.

## The problem

With 20,000 closed-loop readers and scans, the longest read of a swap was 462-683 ms against a promise of 500, and a
replica's anonymous memory rose by 8-50% against a goal of 10%. Neither had been profiled. At 350,000 reads a second the
mean wait is 57 ms whatever the server does, so only the tail can be won.

Unless it says otherwise, a figure is from five replicas on 24 cores of a 32-core VM that ran nothing else, with the load on the other 8:
`--readers 20000 --data 300MB --machines 5000 --reads 0 --writes 1000 --keep-alives 100`.

## Where the time went

**Forwarding.** Closed-loop readers gather on the slowest replica. One that was behind spent a goroutine, a timer and a
peer call on each read, and so did its helper. On a busy shared machine, with 1,000 connections, the swapping replica's
p99 went from 352 to 655 ms and its longest read to 1.58 s. 61,026 reads met the bound of 4,096 forwarded reads or a
time limit, and were refused.

Since `048c55e` up to 64 of a round's reads go in one call, and answers reuse one buffer. No read has been refused in this
load since. A helper stops at 1 MB of answers and is asked again. One that lacks the new call is asked a read at a
time, so the protocol's version did not change. A read-only transaction would have needed no new call, but has only one
credential.

**The load generator.** After that the steady stretch was as slow as the swap. I suspected Go's scheduler and the
collector, and a trace did show 10 ms stops of the world on the busy machine. But the server's own histogram had 85% of
reads under 8 ms and none over 128 ms, while clients saw a median of 70 ms and a longest of 783. The workers' loops were the limit, and
nothing reported it: "lag" covers only sending. The report now has the generator's lap (`9d9313d`). It is 95-117 ms at the
median in this load, and up to 274 ms.

**The client's window.** That left a few reads at three or four laps. In three traced runs no replica had a lap over 60 ms or a
call over 100 ms, while the longest reads were 384, 431 and 502 ms. The slowest were replies of 30-48 KB with no
retransmission, which I had expected to find, on connections with 10-30 streams. When a hot key's value is large, several such replies meet on one
connection, and the lean client opens its 64 KB window once a lap. The server shared that window frame by frame.
Since `dd9010c` a reply with at most 48 KB left keeps its turn.

A client that grew its windows, as grpc-go does, should shorten that tail further. It was left as it is, so that the
benchmark did not get easier.

## Measured

| Commit | Run | Longest read | Requests/s in the swap | Anonymous memory, steady and swap |
|---|---|---|---|---|
| `7c2d0f2` | `bench wide crowded-swap`, 20 cores | 600, 462, 642 ms | 354,000-369,000 | Up 8, 36, 50% from 120-145 MB |
| `a4a84f5`, traced | The load above | 384, 366, 503 ms | 322,000-392,000 | 313-318 and 320-323 MB |
| `dd9010c` | `bench wide crowded-swap`, nothing pinned | 251, 207 ms | 365,000, 357,000 | 312 and 327 MB; 312 and 319 MB |
| `dd9010c` | 16 workers on 16 cores, replicas on 16, contended host | 361 ms | 363,000 | 320 and 327 MB |
| `dd9010c` | The load above with `GOGC=100` | 374 ms | 270,000 | 115 and 139 MB |
| `a76cc3e`, traced | `bench wide crowded-swap`, contended host | 360 ms | 324,000 | 311 and 318 MB |
| `a76cc3e` | The load above with an 8.4 GB file, contended host | **585 ms** | 284,000 | 319 and 339 MB |

In the last run the replica had not installed its file after the 40 s that the run allowed, so it shows a transfer and no whole swap. The
longest linearizable read from its return on was 432 ms, so the 585 ms was a serializable one or came while it was away. The generator's laps reached 310 ms.

## Memory

The rise is now 1-6%, but mostly because the level is higher: a busy replica collects at 256 MiB, whatever is live below half
of that (`tuning-the-runtime.md`). With that turned off by `GOGC=100`, the largest replica still rose by 21%, and the swapping one
by 5%, from 97 to 102 MB. So the swapping replica no longer grows, and what does is another replica, perhaps the donor or
one that answers its scans. That was not profiled.

### The rise was free pages

A trace of the collector through a swap (0.86 GB, seven cores, busy shared machine) had every replica's heap at 250-265 MB before each
collection, with 30-81 MB live, swap or no swap. Anonymous memory still went from 311 to 347 MB. So what grows is memory outside the heap's
objects, most likely free pages between large replies, and only the soft limit of 384 MiB stopped it. At 304 MiB (`4b9d92f`) the
runtime gives them back.

| Commit | Run | Longest read, steady and swap | Anonymous memory, steady and swap |
|---|---|---|---|
| Before `f00518d` | That load | 314, 371 ms | 312, 327 MB |
| `ec7afca` | The same | 414, 342 ms | 311, 347 MB |
| `4b9d92f` | The same | 395, 317 ms | 309, 316 MB |
| `bd2eebb` | 8 GB on a quiet machine, 16 cores and 16 workers | 323, **607 ms** | 312, 314 MB |

In the first three the generator was saturated, and its laps reached 200-220 ms. They also failed the gate on scans, at 2.7-3.3 s against
2.0-2.3 s, with and without [reads-first](../load/reads-first.md). The workers fetch the scans on their own full cores. A profile of a worker under
the fleet's load has half of its time in system calls, so no cheaper generator was tried.

At 8 GB the memory goal is met and the 500 ms limit is not. The 607 ms was on the swapping replica, whose p99.9 was 303 ms. Catch-up took 63 s.

### On top of the full load

With the full load as well, at 8 GB, the replicas' 16 cores were saturated at 310,000 requests a second, and **both goals are missed**.

| Commit | Longest read | Anonymous memory, steady and swap | Catch-up |
|---|---|---|---|
| `b9ed5fa` | 3.19 s | 329 MB, 1.5 GB | 51 s |
| `bd2eebb` | 1.81 s | 326 MB, 1.4 GB | 75 s |
| `f6f1fbd` | 2.26 s | 314, 764 MB | 85 s |

The peak is on the returning replica, within 3 s of its return. A heap profile at 678 MB had 299 MB live, 139 MB of it replies waiting to be
sent (218 MB at `b9ed5fa`). Most writes were refused, so the outage, which is counted in writes, outlasted compaction, and 8,000 watchers
read their ranges again at once. That those are the replies is inference.

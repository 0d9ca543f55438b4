# Gathering the watchers that are behind

**Status:** current.

The proxied fleet failed at 200,000 and 250,000 machines alike. In those runs the returning replica's watchers were current after 3.0 to 3.9 s, where good runs took under 1.1 s.
[The suspect](../../measurements/toward-250000.md) was bc27917, which makes the file give way. It was not the cause. It can only have put off the file that ended the trouble.

## The cause

A trace of the hub, every 100 ms, showed it on three replicas with 150,000 shared watches, six cores, and only two for the load.

1. The hub was faster than the clients, so streams filled. 33,000 watchers stalled, each at its own revision.
2. Passes went round the cohorts. Near ones merged, but about a hundred were left, all moving at one speed. None gained on another, and each read the whole backlog.
3. That took 10,000 passes, and fetched 890,000 events where 280,000 were written.

A run in which few streams filled never began this, so the results fell into two groups.

## What each change gains

Single runs, unless a test counts.

| Change | Measure | Before | After |
|---|---|---|---|
| **The hindmost cohort has four passes in six,** and a pass takes several excerpts (927439f). One is for those near the head, and one goes round | The traced load: watchers current; passes | 5.24 s; 10,110 | 1.74 s; 365 |
| | A test's passes over a history of 40 | 405 | At most 60 |
| **A pacer** holds a backlog while many of its streams fill (412d385). This run let one stream in eight fill, and it is now one in 32 | The traced load: watchers behind; events fetched | 25,700; 507,000 | 7,800; 337,000 |
| | Watchers current. No gain, since the clients were the limit | 1.74 s | 2.01 s |
| **Only a watcher that takes a quarter of an excerpt is sent from it** (452bfa2). One value of 32 KB had made 512 KB count against its stream | Watchers that stalled at 500,000 machines, with the pacer's tighter share and the next two rows | 1,125 | None seen |
| **The load generator checks 32 events at a time** (6cfa16d), while their watchers and texts come from memory | One worker's time on events, in a run at 500,000 | 5.3 s | 3.1 s |
| **It reads each socket once between two sends** (b716362). It had read 128 KB of events for each call begun | Its lag's p99 after the return, with the row above | 57 ms | 6.5 ms |
| **Excerpts are compressed** (55b6c0d), within the budget that a file has | Kubernetes at 125,000, all traffic on one link of 450 MB/s, on a busy machine: the victim's watch p99; watchers current | 3.08 s; 5.55 s | 2.23 s; 4.18 s |
| **A keep-alive's answer leaves with the connection's next write,** from a goroutine whose stack has grown (2c61591) | A replica's time on answers in 9 s, at 500,000 | 2.59 s | 0.85 s |
| | The median keep-alive, which is the cost | 11 ms | 16 ms |

The compressed run had the loopback's budget raised to a real link's. The second keep-alive run was on a busy host, where answers share writes more anyway, so that gain is overstated.

## The fleet

Replicas on 24 cores and the load on 8, with `--steady 8s` or `9s`. No answer was wrong. These runs did not alternate.

| Machines | Build | Held | Watchers current | Watch p99 from the return on | Read p99 |
|---|---|---|---|---|---|
| 250,000 | eadf1a9, a good run | Yes | 0.65 s | 287 ms | 19 ms |
| 250,000 | All changes, seeds 70 to 72 | Yes, yes, yes | 0.42, 0.57, 0.78 s | 92, 201, 385 ms | 15, 20, 20 ms |
| 400,000 | 452bfa2 | Yes | 1.12 s | 377 ms | 31 ms |
| 500,000 | 412d385 | No | 1.60 s | 786 ms | 74 ms |
| 500,000 | 55b6c0d | No | 1.63 s | 836 ms | 58 ms |
| 500,000 | 2c61591, on a busy host | No, nor in the steady stretch | 1.68 s | 901 ms | 65 ms |

Four more, two at 250,000 and two at 500,000, did not finish in 110 s on a host that kept 7 to 15 processors waiting.

At 500,000 the late reads fall in the 1.7 s after the return. Some 3.4 million missed events, about 2 GB, then meet a compaction and 25,000 lapsing leases, on top of 18 busy cores.
Going slower would fail the watch gate instead. The hub takes 0.14 of a core in the steady state and about one then, so shards would add no processor that is free.

**On real links the bound is the returning replica's own.** After 8 s at 250,000 machines it owes its clients about 590 MB in the Kubernetes fleet, and 940 MB in the proxied.
At 275 MB/s that is 2.1 and 3.4 s before any new event. Only moving streams to other replicas could spread the second, and nothing could the first, which is one stream.

## A hot key

One delivery to a million watchers kept a bystander waiting. [Slices seemed to need](watch-groups.md) a cursor for each group. They do not if the bystander goes ahead instead, since a watcher may already be ahead of its cohort.
Between slices, a preview (419f9b0) offers the waiting batches to the other groups, and leaves them in the inbox.

| `BenchmarkBystander` on four cores, alternating: longest wait, ms | Before | After |
|---|---|---|
| Beside a hot key | 308, 177, 190 | 11, 1, under 1 |
| While a million reconnect. A merge now fetches its watchers ahead | 114, 117, 128 | 196, 70, 72 |

So the second is not always under 100 ms. Its longest steps are passes and clients' requests, probably where cohorts merge or the collector takes its share.

A million watchers on 2,000 connections resumed at one process on four quiet cores in 4.75 and 4.06 s at eadf1a9, and in 4.58 and 4.89 s now. Nothing was gained: the earlier 7.7 s was from a busy machine.

## Failed tries, and what was not built

- Keep-alives' answers were at first held only for clients that are not eager. It gained nothing (74 to 75 µs a request against 71 to 74), because every busy proxy counts as eager. The rule is now that the connection has lately sent something else.
- `--fault partition` does not test borrowing: the replica has moved its streams before it returns.
- With `--steady 6s` at 500,000, the pause outlasted the history, and 100,000 watches were cancelled. That run says nothing of the backlog.
- The first preview could hand out twice. A watcher with no room for the first part might then have had the second. It was found by reading, before it landed.
- Previous values could come from the borrower's old file, which would halve the line's bytes and spare the lender. With compression, the clients' link is the bound already.
- In `forgotten` on one or two cores, memory rose 1.12 to 1.65 times in ten runs. The peaks of 127 to 162 MB are [as before](../../bugs/memory-budget/listing-again-doubles-memory.md) and only the base is higher, so the known issue stays.

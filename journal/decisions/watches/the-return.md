# The return: making up the events that a replica missed

**Status:** current.

A watcher that stays on a paused replica has 6 to 8 s of events to make up, and a fleet is held only if that takes about a second.
In the [Kubernetes fleet](../development/three-fleets.md), borrowing seemed to stop helping at about 45,000 missed writes. At 250,000 machines the victim's median event was 6.7 s late.

## Why borrowing stopped

There was no limit at 45,000. The work was quadratic. A request streamed the peer's whole history as fast as the line took it, and the hub offered each excerpt once.
A watcher of everything filled its 1 MiB within two excerpts and stalled. The rest went by, decoded and unused. The next request began at the watcher's cursor,
and again brought everything to deliver a megabyte or two. In 5 s of the victim's profile, fetching and decoding took 1.74 s and delivering 0.11.
With a backlog of 600 events of 64 KB and a client that takes a response every 20 ms, 11,220 events were fetched.

Earlier tests had missed it: their watchers each took a small part of the events, and never filled a stream.

| Option | Outcome |
|---|---|
| Give up a request as soon as nobody takes from it | Not built. Each stall would cost a connection, a ruling and all that was in flight |
| Hold the next excerpt until the streams have room | Not built. No rule for whom to wait for was fair: by bytes, one slow client holds up a thousand quiet ones |
| Move the clients to a healthy replica | Not built. The backlog is the same there, only Go's client resumes, and [moving has its own costs](lagging-watchers.md) |
| **Keep excerpts on a shelf, read it like the file, and fetch a little ahead of its readers** | Chosen. The same test fetches 600 |

The line's own flow control does the pacing, so the protocol is unchanged, and a request still comes from one view. A request whose watchers all wait for their clients
ends after 250 ms, or gives its turn to other parked watchers.

### A missed wake-up

The first shelf (67fc2ba) still took 2.3 to 3.1 s for 280,000 events. We blamed the client's window, then the socket, then Go's scheduler, and timers on each showed them all idle.
The hub tried the head before its pass. A watcher that the pass made current then waited for the borrower's 50 ms timer, at every stall. With the order changed (6929206) it took 1.1 s.
The benchmark had shown it all along, as runs of 0.5 and 7 µs a write that we had put down to noise. The test now requires that the client waits for no timer.

## The stages

Three replicas on nine cores at 32,000 writes a second, one of them paused for 9 s, and a watcher of everything with previous values on each. The backlog was 322,000 events, or 589 MB. One traced run, at e10d6d8:

| Stage | Took | Its floor |
|---|---|---|
| Noticing the lag: one read round | 11 ms | A round trip |
| Asking, up to the first excerpt | 3 ms | The same |
| The lender's reading and encoding | About 1.4 s of processor, estimated from other profiles | 0.8 s: a system call for each previous value, and two copies |
| Its writing to the line | 0.38 s | 0.3 s: a checksum and a copy |
| Matching, at the borrower | 0.13 s | Next to nothing |
| Writing to the client | 0.40 s | 0.3 s: two copies |
| The load generator's reading and checking, from its profile | About 0.8 s | Not the server's |
| All, since they overlap | 1.06 s, and 0.2 s for what was written meanwhile | The client's time |

`BenchmarkReturn` has 100,000 writes of 250 to 1,550 bytes. The figures are µs a write on four quiet cores, over three runs of each build in a row:

| Change | Lender, with previous values | Without | Borrower: a watcher of everything | 100,000 watchers |
|---|---|---|---|---|
| The shelf | 4.2-4.6 | 0.59-0.64 | 0.5-1.7 | 12.9-15.4 |
| [Groups](watch-groups.md) (7160ee7) | 3.9-4.5 | 0.48-0.60 | 0.6-7.2 | 3.9-4.1 |
| No reflection, and one buffer for previous values (b54fe1d) | 2.8-3.2 | 0.49-0.61 | 2.0-6.5 | 4.0-4.3 |
| Three readers at the lender; the wake-up; waiting excerpts in one delivery, and watchers fetched ahead (530f75e) | 1.1-1.2 | 0.18 | 0.30-0.36 | 2.4-2.9 |

Each of the last row's changes works on other columns. The last column's two were run alternately: merging took 3.2-4.0 to 2.3-3.4, and fetching ahead 3.2-3.7 to 2.8-3.2.

In the end, with three replicas on five or six full cores, the latest event after a return was 0.92 and 0.94 s late with 280,000 missed by a watcher of everything.
With 155,000 writes and 1.3 million events missed by watchers of prefixes, it was 1.23 s late. There the hub takes about 0.7 s of processor, and sending 1 s more on other cores.

At full size and 250,000 machines, the watch delay's p99 from the return on went from 9.96 s to 0.89 s in the Kubernetes fleet, whose writes had also become faster.
In the proxied fleet it was 2.42 s at 200,000 machines, and became 0.74 s at 250,000. Those are single runs, from before ee77b22.

| Also tried or weighed | Outcome |
|---|---|
| A goroutine for each stretch of the backlog, four at a time (2a9095b) | It kept under two cores busy, since a new one began only when the oldest had been written. Readers now last, and may be three stretches ahead each: 1.3-1.4 µs became 1.1-1.2 |
| Several lenders at once | Not built. One outruns a client, and several would need new messages, and lose the one view that no compaction overtakes |
| Fetching the load generator's texts ahead of its checks (9dbe064, since removed) | 0.18-0.28 s of checking became 0.18-0.21 s: no clear gain |

**What is left.** One client must read all of the backlog, which takes the generator 2.5 to 3 µs an event. So at 500,000 Kubernetes machines no server can make up 7 s in under 1.5 s for it.
A previous value costs the hub 4.6 µs at full size, which is a fifth of a core at 250,000 machines. Reading a batch's previous values in the file's order, off the hub, is the next step.

## One copy of a large revision

Slow watchers that each borrowed a large revision each held a copy. Borrowing it in pieces would have needed new messages, and a pin at the peer for as long as the slowest client.
Instead, a watcher that takes 32 KiB of an excerpt is sent its events from the excerpt itself, and a large one stays on the shelf while any stream holds it. Later watchers find it there.
With 128 MiB held, further large revisions are left to the file, as those over 32 MiB always were.

## Narrowing a widely held role

The hub checked all holders before the next event. Checking only the watches that overlap the lost range would not help when they all do. Now it checks 128 watchers, and doubts the other
streams, which costs two map entries each. They are checked 128 at a time between deliveries, and then replay what they missed.

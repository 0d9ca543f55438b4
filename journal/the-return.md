# The return: making up the events that a replica missed

A watcher that stays on a paused replica has 6 to 8 s of events to make up, and a fleet is held only if that takes about a second.
In the [Kubernetes fleet](three-fleets.md), borrowing seemed to stop helping at about 45,000 missed writes. At 250,000 machines the victim's median event was 6.7 s late.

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

## One copy of a large revision

Slow watchers that each borrowed a large revision each held a copy. Borrowing it in pieces would have needed new messages, and a pin at the peer for as long as the slowest client.
Instead, a watcher that takes 16 KiB of an excerpt is sent its events from the excerpt itself, and a large one stays on the shelf while any stream holds it. Later watchers find it there.
With 128 MiB held, further large revisions are left to the file, as those over 32 MiB always were.

## Narrowing a widely held role

The hub checked all holders before the next event. Checking only the watches that overlap the lost range would not help when they all do. Now it checks 128 watchers, and doubts the other
streams, which costs two map entries each. They are checked 128 at a time between deliveries, and then replay what they missed.

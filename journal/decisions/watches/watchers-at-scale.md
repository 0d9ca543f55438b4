# Watchers at scale: cohorts, shared chunks, and a lender that streams and checks rights

**Status:** current.

Three costs in the first release (16c61bb) grew with the wrong thing. Catching up grew with watchers times passes, memory with
events times streams, and borrowing with the round trip. A fourth fault stopped borrowing whenever a user or a role changed.
All figures come from a shared, busy machine, one run each unless more are given.

## Catching up: cohorts

240,000 watches on a swapping replica never caught up at 6,000 writes a second. Each pass over history sorted the late watchers, built an
interval tree of them, and then read at most 8,192 events. That took about 2.8 s a pass, so history was read at half the rate at which it was written.

| Option | Outcome |
|---|---|
| Longer passes | Not built. Current watchers wait for a whole pass, and the tree is still built for each |
| Always match against the hub's own tree | Not built. One slow watcher of a key that 40,000 others watch would visit them all for each event |
| **Watchers at one revision share a cursor** | Chosen. A cohort with half of all watchers uses the hub's tree, and one with under a quarter keeps its own from pass to pass |

Cohorts are kept in order of cursor, and the smaller merges into the larger. So nothing in a pass visits a watcher that no event matches, until the cohort becomes current.
"Parked" is no longer a state: it is a cohort whose cursor is past the file.

`BenchmarkSwap` has 240,000 watchers of a key each, and skips 60,000 writes of 1 KB. Both builds ran at the same time, on four cores each:

| Streams | Before | After |
|---|---|---|
| 8,000 | 22.2 s | 0.79 s |
| 8 | 22.7 s | 0.65 s |

What is left is about 12 µs for each event. The floor is reading it, one walk of the tree and one response. We did not profile further, as the goal was 3 s.

With real processes, a follower of three had 240,000 watches on 240 streams. It was cut off for 10 s under 6,000 writes a second of 1.4 KB, each to a watched key, and
then fetched a file of 200 MB and the gap's writes. This run has the streaming below too:

| | 16c61bb | Now |
|---|---|---|
| The install, from the return | 2.7 s | 2.5 s |
| Watches behind, 5 s after the install | All | None |
| Events heard by then | 43,752 of 112,320 | All 111,120 |
| The last event over 500 ms late, from the return | It had not come | 1.15 s |

## One event, many watchers

An event was already encoded once, but each watcher kept a list of its events, at 24 bytes each, and each stream then made two copies of its response.
For 50,000 deletions and 1,000 watchers the lists alone are 1.2 GB. The process had been seen to grow from 87 MiB to 3.1 GiB.

Events now lie end to end in chunks of up to 64 KiB, and a watcher holds runs of them. A response over 16 KiB goes to the connection in parts, straight from the chunks.
The memory pool is charged once for each chunk, until its last stream has sent it.

- A chunk holds one revision only. With chunks that spanned revisions, a stuck stream with 1 MiB of 100-byte events could have pinned 640 MB.
- A stream's limit counts the chunks that it pins, not the bytes that it will send. It also takes a revision for all of its watchers or none.
  Before, one event for N watchers of one stream filled the 1 MiB again and again, and each time all the rest stalled and were indexed anew.

With 1,000 connections that read only once the deletion was done, the peak resident size went from 102 to 174 MiB, and each got its 50,000 events.
The first release did not finish that run: it disconnected 854 of the clients to free memory.

**Not bounded:** a revision is queued whole. Streams that reach a huge one in different passes each get a copy, which is charged but cannot be refused.

## Borrowing: one request, and the whole backlog

An excerpt of 512 KiB a round trip is 17 MB/s at 30 ms, before any work or queue, against writes of 8.4 MB/s.

| Option | Outcome |
|---|---|
| Several calls in flight | Not built. An excerpt's end is known only once it is read, and they would queue ahead of forwarded reads on the same connection |
| A subscription that never ends | Not built. It serves only the head, which is why [the first such design](lagging-watchers.md) was dropped |
| **A connection of its own, on which one request brings every excerpt up to the lender's present** | Chosen. TCP is the flow control, and at most four excerpts wait for the hub. Once level, it is a poll as before |

A peer of the first release refuses the connection in its handshake, and is polled.

A follower of three was cut off for 10 s under 1,000 writes a second of 8.4 KB. It then fetched a 500 MB file over links of 100 MiB/s. The table has
the time from its return to the last event that was over 200 ms late:

| Round trip | 16c61bb | Streamed | The install, in the two runs |
|---|---|---|---|
| 2 ms | 2.99 s | 1.10 s | 6.7 and 5.6 s |
| 30 ms | 6.88 s, so only the file ended it | 2.46 s | 6.3 and 6.6 s |

The backlog is 84 MB, so the link's floor is 0.8 s, or twice that where the file takes half of it. We did not run this on separate machines.

The lender answers from one pinned view, so its compaction cannot overtake the borrower. We first thought that enough. But a file that is
installed meanwhile can have a higher floor, and it cancelled the watchers whose events were on their way. They now wait until the request ends.

## Rights that change during a swap

Watchers were checked against the old file, so a peer with any other users or roles lent nothing. One enrolment stopped every watch until the install.

| Option | Outcome |
|---|---|
| Send every watch to the peer at each change | Not built. That is megabytes for 240,000 watches, four times for each machine that enrols |
| Copy the peer's users and roles | Not built. It needs a second store of rights beside the file |
| **The peer names who has changed, and checks only their streams** | Chosen. An enrolment names a user who has no stream yet, so it costs nothing |

Each replica remembers the last 16,384 users and roles that changed. If that does not reach back far enough, as after its own restart, it names everybody.
A stream that is named is *doubted*: its cursors stop before any event of that answer is delivered, and the next request has the peer check it.
A new watcher is doubted too if the file is older than the last ruling, or lacks its grant.

A lender may be slightly behind the peer that allowed a watcher. So each stream keeps the log index of its latest grant, and a denial from an older state only prolongs the doubt.
The cost is that opening a watch on such a replica holds that stream's other watches for a round trip or two.

On one current replica with 40,000 users, each with a role and a watch, 500 more were enrolled. The slowest of 1,927 writes meanwhile took 5.5 ms from its request to its event.
We did not time enrolment during a swap at that size. Narrowing a role that all 40,000 hold, or installing a file whose changes no peer has ruled on, still checks every stream in one go on the hub.

## Tests that changed

- `TestStreamThatStopsReadingStaysBoundedAndSkipsNothing` allowed the stream's limit and one revision, counted for one watcher. It now allows that revision's 800 queued responses too, which were not counted before.
- The stories of `TestWatchersOutliveTheirReplicasTroubles` now have lenders of both releases. Seed 88 ended in a deadlock of the test's own, as streams were moved during its last pause. That pause now follows the tender's end, and 600 seeds pass.

## Review

A model-made review read the package and its wiring for lost, doubled or reordered events, early headers, leaks past a revocation, hangs and unbounded memory. It found no fault, and the server did not change.

The randomized stories had no users, so doubts were tested only in fixed orders. `TestRightsHoldWhateverTheAgesOfFileAndLender` now enrols, moves and revokes users while the file
lags, and lenders of any age break off between frames. It passed 1,500 seeds, and 60 under the race detector. Ignoring the changes that a ruling names fails all of its 10 usual seeds,
and taking an old lender's denial as final fails 3.

One oddity was read but not reproduced. While a request to a lender is under way, a watcher from before its start can be told that start as the compaction revision, although the file's floor is higher.
The watcher's own revision is gone either way. The review ran no real processes.

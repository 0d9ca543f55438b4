# Each watcher that replayed a huge revision held a copy

**Status:** fixed.

**Found by** a model-run test of watches and leases.

**How it showed.** 200 values of 1 MB are deleted in one call, and twelve slow watchers replay that revision with previous values, a second apart.
The replica went from 260 MB to 2.7 GB, and other clients' puts of 20 kB were refused until the watchers had finished.

**Cause.** A stream with little queued may always begin a revision, and then took all of it. Each pass over history encoded the revision again, and charged the pool that writes draw on without asking.

**Fix.** Once the streams have used up their 32 MiB, a watcher holds 64 KiB of a revision, or 16 KiB for each watcher that shares it. The rest is a tail: the delivery measures it and pins its view,
and the stream reads it in pieces that wait for the pool. The last piece leaves only if the bytes add up to what was measured.
One piece at a time may overdraw the pool, which could otherwise fill with events that are queued behind tails.

In one run of the same case the replica went from 262 to 267 MB, and no put was refused.

| Not chosen | Why not |
|---|---|
| Hold one huge revision at a time | Every other watcher of one would wait for the slowest client |
| Share the chunks between passes | It bounds the copies of one revision, but not watchers at different revisions, nor one revision over the budget |
| Charge the copies outside the pool | Writes would pass, but memory would still have no bound |

**Cost.** Each watcher reads and encodes its own tail, so many current watchers of one huge range take more processor time than when they shared it. That was not measured.
A tail holds back space in the file as a scan does. If it loses its pin and is then compacted, its stream ends with `Unavailable`.

**Left.** Events that a lagging replica borrows are in no view, so they have no tail. A peer lends at most 32 MiB of one revision, and each replay of it holds a copy.
`TestWatchersThatBorrowALargeRevisionDoNotEachHoldACopy` was expected to fail, until [the shelf](../../decisions/watches/the-return.md) mended it.

**Tests.** `TestWatchersThatReplayAHugeRevisionDoNotEachHoldACopy` (watch) failed without the fix. `TestSlowWatchersReplayAHugeRevisionInBoundedMemory` (lab/scenarios) is the case on a real process.
The others in `watch/huge_test.go` compare tails with the events of a watcher that had room.

A model-run test of the fix sent a deletion of 160 MB to eight slow watchers of Go's client, current and replaying, with and without fragments. It did so across a swap, a defragmentation, each with a compaction, SIGTERM and SIGKILL.
Every watcher got each event once and in order. It also found that [a crowd had stopped sharing](crowd-reads-its-own-tails.md).

# Applying entries before the local sync

**Status:** current.

## The problem

With asynchronous storage, raft hands out a committed entry only once this replica has stored it. A linearizable read
waits for its index to be applied. So one slow sync on a follower stalls that follower's reads, although a majority
already has the entries, and a slow sync on the leader stalls every write's reply. Five replicas on one disk were known
to see syncs of 30 to 50 ms, and a replica that is staging a file is exactly one whose disk is busy.

## Options

1. **Raft's default mode** applies unsynced entries, but one goroutine then waits for each sync, heartbeats included.
2. **Asynchronous storage as documented**: commit `7d6392c`, `TRIAL=apply-after-sync`.
3. **Split the append's responses.** The one that tells raft "this is in Storage" is delivered as soon as the entries
   are in the log's memory. Those that count towards a majority, the node's own included, wait for the sync. Raft's
   safety rests only on the second kind.

## Measurement

Five virtual machines, a quarter of the Tidewater rates, 8 s, one run each. One follower's disk was capped at 500
operations a second, which makes a sync take about 20 ms.

| | Reads that the slow follower forwarded, of about 30,000 | Linearizable read p99, p99.9 |
|---|---|---|
| Apply after the sync | 11,015 | 39.9, 52.2 ms |
| **Apply when committed** | **0** | 32.8, 38.9 ms |

The latency gap is within that network's noise, and smaller than I expected, because forwarding hides a slow disk well.
The forwarding is the real difference: a third of that replica's reads became work for the others.

## What it costs

The storage file can be ahead of the log after a power cut. A restart has to handle that anyway, for a crash in the
middle of a swap, and one function does both: it resets the log to the file's index, keeps the vote, and raises the
term to the file's. The log is never trimmed past what it has synced.

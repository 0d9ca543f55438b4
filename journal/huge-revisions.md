# A revision that does not fit in memory

## The problem

A watcher must get a revision's events in one response, so a delivery encoded all that it matched. Deleting 320 MiB of values under a watch with `prev_kv` took a replica
with `GOMEMLIMIT=128MiB` past 256 MiB. A peer refused to lend a revision of over 32 MiB, so on a swapping replica every watcher stopped until the file came, whether it matched or not.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Send fragments | Only for watchers that allow them, and Kubernetes' do not |
| End the watchers that match too much | They would resume at the same revision |
| Lend only the events that match | It helps many small watchers, but one that watches the whole prefix needs all of it |
| The hub pulls a lent revision through one pass | The hub would wait for the network, and no watch could be created meanwhile |
| **Measure the events, and let each stream read them as its client takes them** | Chosen. gRPC needs a message's size first, as for a [scan](one-budget.md) |

A delivery still encodes the first 16 MiB of a revision once for all watchers, or 1 MiB if the streams have used up their room. For the rest it adds up each watcher's bytes and notes the stretches of
the revision in which they lie. So a watcher of fifty keys reads fifty events again, not two million. The price is that many watchers of one huge range each read and encode their own tail. I did not measure that.

A borrower reads a large revision through once, in pieces, to measure the same tails. It moves no cursor until it has finished, so a failure needs no undo, and a watcher that came meanwhile
is left for another round. Each stream then fetches its own events, from the peer or from the file if that has arrived. So the revision crosses the link twice.

At first no view was pinned between two pieces, so that a slow client would hold no space. But a compaction then changes what was measured: at the revision itself it takes away the previous values.
Now a tail keeps its view as a scan does (`backend/pins.go`), under the same limits, and gives it up after two idle minutes. A lender still pins nothing.
If a compaction meets a tail with no pin, the stream ends before its response is complete. The last piece is sent only if both the bytes and the stretches end with it, or a client could take a short response for a whole one.

## Measured

One run each, on a shared machine.

| Test | At `1a11b0e` | Now |
|---|---|---|
| `TestARevisionLargerThanMemoryReachesItsWatcher`: 320 MiB of previous values | Stopped at its limit of 256 MiB | 109 MiB |
| `TestASwappingReplicaBorrowsAHugeRevision`: 40 MiB | The events came only with the file | They come during the transfer |

A peer of the first release still lends no revision of over 32 MiB, and is lent none.

# What a lookup costs

**Status:** current.

## The problem

Every read, write and previous value looks a key up. In the three fleets' profiles `btree.Snapshot.Get` was 7-8% of a replica's CPU, about 7 µs a call,
and nearly all of its samples fell on first touches of memory. The cache was a fixed 64 MiB, and a flush dropped every leaf that it rewrote.

## The roofline

A dependent cache miss takes 235 ns on these machines. A lookup passed through three cold pages: a group's buffer, its branch and a leaf. Each cost the cache's slot, an entry
that pointed to the bytes, the page's header, its offsets and about five probes, so some 27 misses in a row. The least that this file format allows is five:
two slots together, the branch, the leaf's slot, its head, and the entry. That is 1.2 µs.

## The options

| Option | Verdict |
|---|---|
| Touch each whole page before searching it, as b32ac4e did (8.2 to 6.8 µs there) | Kept for a group's branch, which has 2 KB. A leaf would be 64 lines for the two that are needed, and a buffer hundreds |
| An array of fixed-width key prefixes for each cached page | Not built. Keys such as `/registry/pods/NAMESPACE/NAME` agree far past the page's common prefix, so the prefixes would often tie |
| **A hash index for each cached leaf and buffer** | Chosen. It takes 3 bytes an entry, whatever the keys look like. Scans still search, once each |
| A cache outside Go's heap | Not built. Values stay valid for good, so readers would have to copy them or announce themselves |
| Prefetching an extent's table around the guessed place, and its bitmap | Built and dropped. With 8 million records: 2.9-3.2 µs without, 2.8-3.5 with |

The header, the index and the page are one allocation with no pointers, and the slot points straight at it. A record's place in its extent's table is guessed
from its ID, and searched for outwards from there.

## Measured

`go test -bench Lookup ./internal/storage/btree`: two million keys, drawn evenly, on one core of a busy 32-core VM. Making the key takes about 0.25 µs of each figure.
These are single runs, but for the ranges. The benchmark has the processor's caches to itself, so it flatters all rows.

| | A key, µs | A record, µs |
|---|---|---|
| Before, with 64 MiB | 4.2 | 2.6 |
| Before, with 384 MiB | 3.8 | 2.6 |
| **Indexed blocks and guessed places, with 384 MiB** | 1.7-1.8 | 2.0-2.4 |
| Those, 64 keys at a time | 1.4-1.5 | |

So the larger cache alone gains a tenth, and the layout halves the rest. Of a record's time, over half is the system call.
A mapping would save that, but [a fault on a cold page freezes the process](pins-and-cold-files.md).

## The size follows the load

The collector doubles whatever the cache holds, and most replicas never need more than 64 MiB. So the limit is 384 MiB only where the process may use 8 GiB, and 64 MiB where
it has 1 GiB. Above 64 MiB, a leaf goes when it has been unused for about 10 s, and a table, branch or buffer after about 35 s. Under pressure leaves also go first,
since reading one needs a table.

- One leaf in eight that a reader fetches is kept, as before. Keeping all would fill the cache at any load, and leave 5 KB of garbage for each miss in a large file.
- A flush keeps the leaves that it writes if most of those that they replace were cached. A bulk load therefore caches nothing.
- Replaced pages leave the cache at the next commit. Batches and reads are still on the old commit when a new one ends, and would fetch them again.

These three were not timed apart.

## Previous values, and leaves that fit

In the Kubernetes fleet, a watcher's previous values took 9% of a replica's CPU, and half of that was finding each record: about eight misses in a row, before the system call.
Prefetching within one lookup had gained nothing, since each address depends on the last. But a batch of events names its records beforehand, so `Expect` takes sixteen along side by side.

| | One at a time | Expected |
|---|---|---|
| `BenchmarkLookup`, 4 million records, µs for each; three runs | 3.9, 3.8, 3.9 | 3.0, 3.1, 3.0 |
| `BenchmarkFleet -previous`, seconds spent finding 2.4 million records, and killing as many; one run | 3.7 | 2.7 |

What is left is the system call, at 2 µs. Keeping ten seconds of heartbeats in memory would spare over half of those calls, for 150 MB at 250,000 machines. That was not built.

While all leaves together take under half of the cache, each one that is read now goes there, and not one in eight. In the direct fleet's profile, half of the index's time had gone to leaves that were read again and again
in the first seconds. It was not timed by itself.

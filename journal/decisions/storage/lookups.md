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

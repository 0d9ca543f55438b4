# The applier only orders

**Status:** current.

## The problem

In the Kubernetes fleet at 250,000 machines, the applier of `a8a9fc5` was 95% busy, at 21 µs for each compare-and-swap. Writes queued for half a second, and a returning
replica never caught up. Its profile, in µs a write:

| Part | |
|---|---|
| Looking the key up in the file, twice | 7.6 |
| The overlay's skip lists and hash table | 4.8 |
| Protobuf's decoder | 4.2 |
| Five settings, each looked up afresh | 1.2 |
| The reply, the record and the event | 2 |

Most samples fell on first touches of memory, and a dependent miss costs 235 ns on this machine. Five replicas share the cores, so moving work to other goroutines
would have shortened the queue and saved nothing. The order was therefore: remove work, overlap misses on one core, and only then use other cores.

## What each change gained

`BenchmarkApply/swap/backlog`: a million keys, even choice, 256 B values. Each row adds to the one above. Three alternating runs on four cores of a busy machine, whose speed drifted
by a quarter between rounds. The process's time includes flushing.

| Change | Applier, µs a write | Process |
|---|---|---|
| Before | 17.9, 13.5, 17.2 | 23.8, 17.9, 23.8 |
| A decoder of our own, and a reused workspace | 14.2, 10.1, 12.9 | 19.3, 13.3, 18.7 |
| A tree in place of the skip list and hash table | 10.3, 11.4, 10.3 | 14.4, 15.7, 15.3 |
| Previews, made by the applier itself, and settings remembered for a batch | 6.3, 6.3, 7.1 | 10.0, 10.6, 11.4 |
| Readers make the previews (`c896abf`) | 3.3, 3.8, 2.8 | 9.8, 11.1, 8.7 |

A second series, on three cores. Other work on the cache and the flusher landed between its rows, and is most of the fall in the process's time.

| Change | Applier | Process |
|---|---|---|
| As the last row above | 4.2, 4.0, 3.1 | 11.3, 11.3, 9.0 |
| Records in an array, and a filter sized by the last overlay | 3.8, 3.7, 3.4 | 8.4, 8.3, 9.1 |
| A key is looked up once, and its old weight goes to the flusher | 3.4, 3.4, 4.0 | 7.4, 7.0, 8.1 |
| Prefetching (`69a6837`) | 2.5, 3.1, 2.5 | 5.6, 6.9, 5.5 |

Two more parts were 6% each in a replica's profile, and are gone: a list of every write, kept for the rare flush that comes while a batch is open, and a scan for old digests
every 128 entries. The benchmark cannot tell the difference: 2.7, 2.2 and 3.0 µs against 2.6, 2.7 and 2.9.

On one core, with 200,000 keys, the process's time for a write:

| Batches | Before | After |
|---|---|---|
| A backlog of 200 each | 19.4, 16.7, 14.7 | 5.7, 5.4, 6.9 |
| 50, one at a time | 16.3, 18.3, 15.3 | 6.3, 6.9, 7.6 |
| One write each | 22.8, 23.9, 21.5 | 16.0, 18.9, 13.5 |

A large deletion takes 1.4 µs a key against 1.9, and 2.5 to 2.7 against 3.2 to 3.6 for a lease's keys. Three voters on nine cores, with values of 250 to 750 B, held 150,000 compare-and-swaps a second in one run
(p99 217 ms). Offered 200,000 puts, they answered 149,000 before the prefetching and 160,000 after it, in one run each. The appliers then took about 4 µs a write,
were busy up to 85% of the time, and spent up to a tenth more reporting to raft under its lock.

## The decoder

It fills etcd's own message types from recycled memory, so the code that applies them is unchanged and there is no second path for simple writes.
Anything nested, unknown or repeated goes to protobuf's decoder. A test mutates messages and compares the two. A result that is read later keeps its workspace.

A command is decoded twice, once for its keys and once to apply it. Keeping the first result would cost an allocation of 700 bytes, which is more than the 0.2 µs of decoding.

## The overlay

| Option | |
|---|---|
| A hash table, with order built at the flush | Not built. Prefix reads and counts need order at any moment, 10,000 times a second in the proxied fleet |
| Sorted runs, one for each batch, merged in tiers | Not built. Each seek would search every run |
| A B-tree that a batch copies | Lost [earlier](write-waits.md), at 7 KB a batch |
| **A B+tree that only grows, with eight bytes of each key in its pages** | Chosen. A leaf takes a key in place, and one word orders its slots, as in Masstree. A search touches two or three cold places, against about ten |

With that tree the hash table gained nothing that a filter does not, so it is gone. Records went into the tree at first, and now have an array: they come in order,
a revision's number nearly always gives its place, and the flusher takes the array as it is.

## Previews

The prototype on `9055fe2` had three goroutines look up one key each. Here a goroutine takes 16 keys down the file's tree side by side, and asks for each one's next
line of memory before it turns to the others. That took a lookup from about 6 µs to 1.5 on one core, before the cache had its indexes. Keys whose pages are on the disk are then read by up to 32 goroutines.

A preview is only what one commit holds, and the batch asks its overlays first. So it needs no invalidation, and cannot change counted work. The simulator finds a planted
bug that trusts an old one (`preview-outlives-a-flush`) in its second seed.

**Readers start from the queue of committed entries, and not when an entry is appended.** The plan was the latter. It would hide about 0.3 ms behind the sync at 50,000 writes a second,
but wake a thread for every batch at any load, and need a second path for entries that are replaced. From the queue, readers start only with a backlog of 256 entries, which is when the applier
is the limit: at a peak, in a replay, or behind a slow disk. It was not built both ways.

## A file beyond memory

`BenchmarkColdFile` has 50 million keys in 3.8 GB, and evicts each page of the file from the kernel's cache every four seconds. That stands in for a limit on memory, which was not tried.
Single runs, on a disk that others used and that the host may cache:

| | Puts applied a second | With the last flush |
|---|---|---|
| Before | 2,205 | 1,995 |
| Previews | 16,300; 37,000 | 6,400; 13,600 |
| The applier tells the flusher each replaced weight (`81d061e`), with the larger cache and the flusher's own reading ahead | 89,600; 128,000 | 83,700; 92,800 |

The wrong guess was that the applier's reads were the whole problem. The flusher read the same leaf again for the key's old weight, one at a time. At the last row's rate many leaves
are used again within the four seconds, so that row overstates what the disk alone would give.

A staged file is checked for its checksums and not for its totals, so the first test of those weights passed with a planted bug. It now verifies a copy in full.

## Prefetching, and what failed

| Try | In `BenchmarkApply` | In a replica, in turns by batch |
|---|---|---|
| Prefetch the commands | Nothing | 0-4% with no backlog |
| Prefetch the overlay's leaves for a stretch | 2% | 0-2% |
| Prefetch the values found, and the filter's words | Not run | From 4% worse to 2% better |
| All three (`69a6837`) | See above | 2-6% with no backlog. With one, on an overloaded machine: 6.5, 4.9, 5.2, 5.2 µs against 8.5, 8.7, 6.7, 9.4 |
| Records share allocations of 16 KiB | Under 2% | Dropped: any key that someone keeps would hold all of that |

They were dropped after the first column, and brought back after a profile of a replica at its peak. The benchmark's applier keeps its core and its caches, and a real one does not.

## The cache of rights

Any edit of a user or role emptied it, and a full shard was dropped whole. An entry now outlives edits that name neither its user nor its roles. The process keeps the latest unbroken run of edits,
by their epochs. An epoch digests its whole past, so that record holds in any file, and nothing is invalidated at a swap or when a batch is dropped. Comparing the stored user and roles instead would have cost two
lookups or more for each caller after each edit.

`BenchmarkMayRead`, with 40,000 users, one run on a busy machine: the first check after an edit took 22.0 µs and takes 2.6. Any other took 2.3 and takes 2.4.
Entries make room singly and at random, within a budget of bytes.

## What is left

A compare-and-swap makes three allocations in place of 25: its record, its event, and its share of the overlay.
The profile is flat: no part of the applier is over a fifth of it. In the Kubernetes fleet, reading previous values for watchers now costs about as much as applying.

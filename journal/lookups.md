# What a lookup costs

## The problem

With [extents](extents.md), reading one key from the file was meant to be 1.5 times as quick as with bbolt, and a scan 3 times. The lookup was slower, and left 200-450 bytes of garbage.

A profile at 8 GB had no hot code. It fits some twenty waits for memory, each depending on the last, at about 0.4 µs each on these virtual machines: 28% of the time was in the kernel's
read, 19% on the first byte of each entry that a search tried, and most of the rest on the cache's slots and the extent's table.

## The roofline

This is arithmetic on the profile. A key that is in no processor cache needs a branch, its buffer, a leaf, a table and a record, each found from the one before. With two dependent misses for each, that is 4 µs here.
Each system call adds about 1.5 µs, as the kernel has its own chain to the page. There is one for the record, and one more for a leaf that is not cached, which at 8 GB is most of them. So the floor
is about 7 µs for evenly drawn keys, which is the goal itself. A scan of 10,000 keys that were written at different times makes 10,000 such calls: 15 ms before tables and checksums, against a goal of 11.

## The attempts

4.2 million keys and 6 GB of values, each overwritten once on average, in the page cache of ext4 on an 8-core VM that ran nothing else. The first three rows are the median and range of
three runs in turn, and the others one run. The scan includes encoding.

| | Skewed key, µs | Even key | At a past revision | Scan, ms | Garbage for an even key |
|---|---|---|---|---|---|
| 16c61bb | 7.1 (6.4-7.5) | 10.5 (10.4-11.2) | 11.7 (10.1-12.1) | 33 (28-34) | None |
| Extents at 1a11b0e | 8.2 (7.9-8.2) | 12.6 (11.8-13.0) | 11.6 (11.5-12.0) | 28 (27-28) | 466 B |
| **Touching pages before searching them, and no copies** | 6.8 (6.1-7.4) | 10.0 (9.1-10.9) | 10.5 (9.0-11.5) | 25 (23-26) | 80 B |
| That, with the heap in huge pages | 8.2 | 10.9 | 11.3 | 25 | |
| That, copying from a mapping of the file | 5.1 | 7.9 | 7.6 | 19 | |

- **Touching first** makes the misses within one page or table overlap. It was kept. The index entry and each link's key now go in the reader's window, and a full cache admits one leaf in 128, not one in 8.
  These were not timed apart. A lookup now allocates only what the cache keeps, and much of the 80 B is the cache filling during the run.
- **Huge pages** (`MADV_COLLAPSE` on the whole heap) gained nothing, perhaps because the host maps the guest in small pages.
- **A mapping** is 1.3 to 1.5 times as quick as 16c61bb, and its scan 1.75 times, so even that misses the goals. It was a ten-line trial in `ReadCached`, and is no real alternative: a fault on a cold
  page [froze the process](pins-and-cold-files.md) for 950 ms. It would save 2 µs of a request's 100 or more.
- **A cache of busy keys' records** was not built. Under load the busy keys are also the ones just written, which the overlay already answers.

So both goals are missed. A lookup is level with 16c61bb's, and a scan 1.3 times as quick.

At 40 GB the extents' tables no longer fit the 64 MiB cache. An evenly drawn key then took 18 µs and left 2 KB of garbage, a skewed one 7 µs (one run, on a shared machine).

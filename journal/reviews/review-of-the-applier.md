# A review of the applier and the storage engine

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

A model that wrote none of the code read the changes behind [the applier](../decisions/writes/the-applier.md), [lookups](../decisions/storage/lookups.md) and [flushing](../decisions/storage/parallel-flush.md).
It found two faults. Neither lost data or gave a wrong answer.

## Found

| Fault | Cause | Fix |
|---|---|---|
| The applier could stand still for up to 6 s | Only a batch asked for a flush. Flushes now shrink too, and the end of one could lower the overlay's limit below what had gathered meanwhile. The applier then had no room, and the flusher waited for its timer | Whatever publishes a view checks the limits. `TestOverlayIsFlushedOnceItsLimitFallsBelowIt` |
| The cache of rights could keep gigabytes beyond its budget | A cached caller holds its roles' grants, which its size leaves out, and an edit no longer empties the cache. 200 tokens, each used once between edits of a role of 1 MiB, kept 200 copies | Each 512 KiB of grants that is made prunes one of the 64 shards, so about 32 MiB can be out of date. `TestCallersLeaveNoCopiesOfARoleThatKeepsChanging` |

Both were found by reading, and both tests failed first. Two other remedies for the cache were weighed, and not built. Charging each caller for its grants would let one large role
crowd out its own holders. Checking a few random entries at each insertion would leave a share of the whole cache out of date.

## Read, with no fault found

- The decoder against protobuf's: empty and repeated fields, and slices that point into the command. Nothing tests such a field for nil, or appends to it in place.
- Previews, memos and replaced weights across a flush, a spill, a sweep, a dropped batch and a swap.
- The overlay's tree while it splits under a reader.
- A merge beside commits, drafts, a purge, a swap and a full disk.

## Run

| | Result |
|---|---|
| The tests of `apply`, `backend`, `btree` and `auth`, with the race detector | Passed |
| 50 s of puts and deletions over 100,000 keys, with compactions and defragmentations. A reader compared counts with scans, and copies of the file were verified in full | 6.2 million writes, and 580,000 with the race detector. No difference and no race |
| `swapline torture --secure` for 30 s, with the race detector | Every promise held |
| A small Kubernetes fleet through a swap, with the race detector | None wrong of 459,397 answers. That build misses the gates on time |
| Six new seeds of the simulator | Passed |

In the second, the file reached 294 MB for 100 MB in use, and a defragmentation at the end brought it to 106.
A small cgroup limit and a full disk under a heavy load were read through, and not run.

## Left

A new file inherits the size of flushes, but not the time of the last one. So its first flush finds the load to be nil, and halves that size. Mending it would raise the memory of a replay, which was not measured.

# Drafting writes while they wait to be committed

**Status:** current.

## The problem

At 250,000 machines, applying took 2 to 3 cores over five replicas, and reads wait for that one thread. These are seconds of a follower's CPU in 10 s of the steady state, on 286cadd5:

| | Kubernetes, encrypted | Proxied | Direct |
|---|---|---|---|
| The applier's thread | 4.7 | 4.0 | 3.5 |
| Looking keys up, on that thread | 1.4 | 0.2 | 0.6 |
| Copying values into records | 0.6 | 0.3 | |
| Keep-alives, and restarting their timers | | 1.9; 0.5 | 1.5; 0.4 |
| Checking rights | under 0.3 | under 0.3 | 0.4 |

The guess beforehand was that users and rights had made the applier slow. They had, but not by being checked.

## Keep-alives

**A lease with an owner did not fit the memo.** That holds short values for the applier, and had room for 23 bytes. With the hash of its owner's name and its client, a lease has 25. So with users every
keep-alive searched the file. The first change missed this: it took the searches for those of first renewals, and had the memo learn published writes. The profile after it still had 0.8 s of searches.
A test now renews the longest lease and counts allocations.

**Three maps were read for each keep-alive:** the memo, the notes on rights and the timers. Each lookup waited for memory two or three times. They are now tables with open addressing, whose places are prefetched 16 or 32 at a time.

| Proxied, one run each | The applier's thread | Of that: publishing, with the timers | Notes | Searches |
|---|---|---|---|---|
| 286cadd5 | 4.0 | 0.6 | 0.4 | 0.9 |
| Tables and drafts (a87823a3) | 3.4 | under 0.3 | 0.2, and 0.2 of prefetching | 0.8 |

The host took up to 9 cores in the first run and under one in the second, so part of the fall is not the change's.
The larger memo (1db5d056) should take away the searches. It was not profiled by itself.

## Drafts

Readers began only behind a backlog of 256 entries, which a steady fleet does not have. But an entry is in the log at least one round trip before it is committed.
So raft now announces entries when it appends them, and readers look their keys up meanwhile. [The earlier entry](the-applier.md#previews) rejected that for two reasons:

- **A wake-up for every batch.** Only 12 entries or more start a reader, or one of 32 KiB. A light load has none.
- **A second path for entries that are replaced.** There is none. A preview is by key, and a draft is found by the address of its put's key. So those of a replaced entry are never found.

A **draft** is the put's record, with 64 spare bytes in front for the header. With [differences](differences.md) it also reads the old value, expands the new one and chooses its form.
It is one function of the put and the version that it replaces. A reader calls it on a guess, and the applier calls it again if the guess was wrong.
The trial in the roofline study had a second, simpler applier for prepared writes, without rights, leases or quotas. That was not built.

In the Kubernetes fleet with real values, the applier's thread then takes 3.6 s in 10, and the readers 7.6, of which 6.1 are drafts.
This moves work, and saves none. With real values about one draft in eight is made again by the applier, after a flush or because it overtook the reader.

## What is left

The thread's profile is flat. The largest part is finding a key's place in the overlay, at 1.5 µs of cache misses. Decoding twice is 0.6 µs, and rights are under 1.

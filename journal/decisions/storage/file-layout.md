# The layout of keys and history in the file

**Status:** current.

etcd finds a key through an index in memory, and rebuilds that index on every install: 8 to 10 s for 1.4 million keys in
an early experiment, with reads waiting. Swapline's index therefore lives in the file. Two layouts survived those
experiments, and both were built in full and passed the model test.

- **Small index.** A key-ordered index without values, over revision-ordered records that link to earlier versions. Each
  value is stored once. A read takes two lookups, and compaction deletes records wherever they lie.
- **Inline values.** The index holds each key's newest value, and a record holds the old value and the new. A read takes
  one lookup, and compaction cuts off a prefix. It is commit `c0e8e95`, built with `-tags inlinevalues`.

## Measurements

`go test ./internal/state -run '^$' -bench Layout -benchtime 500ms -keys 1000000`, with `GOMAXPROCS=4`: a million keys of
50 bytes, log-normal values with a mean of 1 KB, loaded in random order. Skewed means Zipf 1.01 over 40,000 keys. Writes go
through the real applier path and flusher at full speed, keep 120,000 revisions, and are timed until all is swept and
synced. There is no raft.

The machine was shared and busy, with load averages of 50 to 150 on 32 cores. Each cell has two runs, or one at 4 KB.
Sizes repeat within 6%; times differ by up to 2.8 times, so small gaps mean nothing. The second runs came after a change
that sped up flushes. Inline values at 4 KB were not run, and the flush period was not varied.

| | Small index, 16 KB pages | Inline values, 16 KB | Small index, 4 KB |
|---|---|---|---|
| Skewed writes a second | **67,700; 68,900** | 52,200; 52,600 | 45,000 |
| Uniform writes a second | **26,100; 24,200** | 21,500; 13,000 | 21,300 |
| CPU a write, skewed (us) | **23; 25** | 27; 31 | 31 |
| CPU a write, uniform (us) | **46; 55** | 54; 62 | 59 |
| Written to disk a write, skewed / uniform (KB) | 4.4 / 17.1 | 6.1 / 20.4 | **3.3 / 9.0** |
| Get, skewed (us) | 2.5; 3.7 | 4.8; 2.3 | 2.7 |
| Get, uniform (us) | 5.7; 7.5 | 7.2; 5.2 | 6.2 |
| Scan of 1,000 keys (ms) | 3.0; 3.7 | **1.1; 0.9** | 3.5 |
| Page of 500 from 40,000, with the exact count (ms) | **5.9; 8.6** | 26.8; 19.5 | 7.4 |
| Count of 40,000 (ms) | **4.4; 4.0** | 23.1; 20.5 | 5.1 |
| Hottest key, 60,000 to 120,000 revisions ago (us) | 72; 26 | 26; 29 | 27 |
| 40,000 keys at the floor (ms) | 254; 197 | 146; 170 | 157 |
| Watch replay (thousand events a second) | **914; 738** | 618; 586 | 803 |
| The same with previous values | 301; 235 | 255; 272 | 262 |
| In use after skewed / uniform writes (MiB) | **1,494 / 1,731** | 2,024 / 2,260 | 1,717 / 1,817 |
| Room beyond that for 120,000 writes under a pin (MiB) | 365; 386 | 1,460; 1,466 | **314** |

The last row counts free pages that were already there, so it overstates growth for all three.

## The choice

The small index, with 16 KB pages. The main job is the swap, and there the file's size is the transfer's length: the
rival's is a third larger, and needs four times the room while a transfer pins it. It also writes more slowly, and counts
five times more slowly, which every paged list pays. It wins scans of values by three times, and reads of a whole range in
the past by a little.

Pages of 4 KB write 25 to 50% fewer bytes but cost more CPU and space. On a disk limited by bandwidth they may win.
Under the main load with a large file, [they lost](../swap/large-file-swap.md).

## Wrong guesses

- We expected one lookup in place of two to halve a point read, as it did in the early experiments. Through the whole
  read path the two are within each other's noise.
- The first run showed 1,757 MiB of growth under a pin for the small index. It came straight after the uniform writes, and
  their history was being swept under that pin: sweeping scattered records dirties a page for each. The benchmark now pins
  before those writes, but the effect is real. **A compaction after uniform writes, during a long transfer, is the worst
  case for growth.** The sweep now [waits during a transfer](../swap/large-file-swap.md).

## Links between versions

With only a link to the previous version, the early experiment took 33,725 hops for the hottest key a minute ago. The
plan was a jump from version v to v & (v - 1). That has two faults: computing the jump reads older records on the write
path, which may have been swept, and version numbers restart when a key is deleted, so a lock that is taken and released
all day stays linear.

Each version instead has a level, and keeps a link to the newest earlier version of each level. A new version's links are
a function of its predecessor's index entry, so a write reads no history. A key written once has no links.

At first the level came from a hash of the revision, with one version in eight reaching the next. With 10,000 versions of
each key that lost to etcd. The profile was all cache misses in the tree, 2.2 us a lookup, so the cure was fewer lookups.

| Levels | Lookups at 10,000 versions | `BenchmarkDeepPast -keys 1000000`, busy machine |
|---|---|---|
| Random, one in eight | 27 | 62 and 68 us |
| Random, one in two | about 14, by arithmetic | not built |
| **Every second version** (75ad385) | 9 | 19 us |

A perfect skip list needs a counter, which version numbers could not be. But the links are one: bit n of the count is set
exactly when links n and n+1 differ. So the level is read off the predecessor's links, and survives deletions. The price is a
link of 2 to 4 bytes for each doubling of a key's retained versions; a put's time did not change measurably. Readers and
hashes never depended on the levels, so the format is the same. A history written half by each version read back right at
all 2,100 revisions. A cache of links in memory was the other idea, and would have helped only the upper levels.

## What the sweep keeps at the floor

The simplest sweep handles only revisions below the floor. But the usual cure for a full store is to delete, compact at the
current revision and defragment, and that sweep would free nothing. So it also removes what the changes at the floor
superseded, keeps those changes for watchers, and returns to them at the next compaction.

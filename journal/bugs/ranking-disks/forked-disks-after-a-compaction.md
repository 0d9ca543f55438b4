# `accept` ranks forked disks by length after a compaction

**Status:** open.

**Found by** a model's reading, and shown in a test of two disks.

**Cause.** A fork within one epoch shows only in the digest at the shorter disk's last entry. The longer disk drops that digest with the revisions around it.
It then looks the same beside a forked disk as beside one that merely stopped long ago.

| Idea, not built | What is against it |
|---|---|
| Refuse to rank without the digest | It stops every recovery in which a disk was away past a compaction, and the operator has nothing to compare either |
| Keep every digest | Four bytes an entry for ever: 2 GB a day at 6,000 entries a second |
| Keep a sample of them | It misses a fork whose lost entries lie between two samples, but would narrow the bug |

**Test.** `TestAcceptedDisksThatForkedBeforeACompactionAreNotRankedByLength` (join) is expected to fail.

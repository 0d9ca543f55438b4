# `accept` ranked forked disks by length after a compaction

**Status:** open in part. [A forced promotion](promotion-ranks-forked-disks-by-length.md) has its own fix.

**Found by** a model's reading, and shown in a test of two disks.

**Cause.** A fork within one epoch shows only in the digest at the shorter disk's last entry. The longer disk drops that digest with the revisions around it.
It then looks the same beside a forked disk as beside one that merely stopped long ago. It also keeps no digests of an idle time, which hid a fork with no compaction at all.

**Fix.** Founders and read replicas send their files' milestones, by which a swap already judges. The best disk compares each with its file, and no founder gives way before it has.
An idle time then hides nothing. If the digests are compacted away, the voters wait until the operator gives the old disk up.

| Idea, not built | What is against it |
|---|---|
| Keep every digest | Four bytes an entry for ever: 2 GB a day at 6,000 entries a second. Nothing of bounded size can recognise every earlier state |
| Keep a sample of them | It misses a fork whose lost entries lie between two samples |

**Cost.** A recovery takes one more step if a disk was away past a compaction, though that disk is nearly always sound.

**Open.** Length still decides among the disks of one directory, and beside a replica on f7ed10af or a disk that a read replica has set aside. None of those comes with a milestone.

**Tests.** `TestAcceptedDisksThatForkedBeforeACompactionAreNotRankedByLength` and `TestAcceptedDisksThatForkedBeforeAnIdleTimeAreNotRankedByLength` (join) failed without the fix.
`TestFoundersAskBeforeTheyDropADiskThatIsTooOldToCompare` takes the messages' advice on real processes. `TestADiskWithNoMilestoneThatForkedBeforeACompactionIsNotRankedByLength` is expected to fail.

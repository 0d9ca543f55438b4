# `accept` ranked forked disks by length after a compaction

**Status:** fixed. [A forced promotion](promotion-ranks-forked-disks-by-length.md) has its own fix.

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

**The first fix was partial.** Length still decided among the disks of one directory, and for a disk that a read replica had set aside: neither came with a milestone.
Reading the code for those showed two more guesses. A milestone says nothing of writes that are only in a crashed replica's log. And if the epochs did not overlap, the later term won.

**The second fix.** One function, `rollcall.RankOf`, now ranks for founders, claims, the disks of one directory and a forced promotion. Milestones are read from closed files too. Whatever cannot be shown is `Unproven`, and waits for the operator.
A sound disk now costs that step in two more cases: it has missed over 1,024 elections, or it crashed with unapplied entries in a stretch of which the best disk keeps no digests.

**Tests.** In `join`: `TestAcceptedDisksThatForkedBeforeACompactionAreNotRankedByLength`, `TestASetAsideDiskIsNotRankedByLength`, `TestWritesThatOnlyALogHasAreNotRankedByLength` and `TestDisksOfOneDirectoryThatForkedBeforeACompactionAreNotRankedByLength`.
`TestFoundersAskBeforeTheyDropADiskThatIsTooOldToCompare` takes the messages' advice on real processes.

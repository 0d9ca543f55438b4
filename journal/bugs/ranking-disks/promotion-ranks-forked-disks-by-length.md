# A forced promotion ranked forked disks by length after a compaction

**Status:** fixed, except beside a replica on f7ed10af.

**Found by** a model's reading, with [the same fault in `accept`](forked-disks-after-a-compaction.md).

**How it showed.** In a test of two disks that had forked within one epoch, the longer was chosen without a question. On real processes, a promotion dropped two disks that it could not compare, and said that it kept every write.
No test reverts a real process with its memory.

**Cause.** Disks were compared only once they were founders. A refusal there had no way out: a promotion needs most of its region, and an old disk could not be given up without leaving its replica out.

**Fix.** Before any order is given, the most advanced disk compares itself with each that differs (`region/kinship.go`), by the rule that founders use.
It then still has its log's digests, so a replica that lags, or was away for as long as the log reaches, needs nothing new, however the store was compacted.
A fork, or a disk too old to compare, refuses the order and the dry run until it is named in `--give-up`. Old disks that were given up still take part if there is no majority without them, and go to `kept/`.

**Cost.** One more call for each replica whose disk differs from the best. A replica that was away past both a compaction and the best disk's log must be named, though it is nearly always sound.
The card has three new fields, which f7ed10af ignores.

**Not chosen.** The founders' own refusal, as for `accept`. An accepted disk has only its file's digests, so a short lag just after a compaction could have stopped an ordinary promotion.

**Tests.** `TestForcedPromotionAsksBeforeItDropsDisksThatAreTooOldToCompare` failed without the fix, on real processes.
`TestPromotedDisksThatForkedBeforeACompactionAreNotRankedByLength` was expected to fail at the founders' choice. It now gives such disks to the order, in package region.

# Lists that a compaction passes as they begin fail after a minute

**Status:** open.

**Found by** a model-run test on real processes: 4 and 5 of 24 slow lists, under 32 MB/s of writes, with a compaction at the newest revision just after each began.

**Cause.** A list pins a view with its overlay, and sheds that by moving to the next commit of the file. If that commit is compacted past the list's revision, it cannot. Such overlays expire after a minute, once they add up to 128 MiB.

**Options that lost.** To hold that commit's sweep back is not enough. The applier drops a key's links to versions below the floor as it writes the key (`state/version.go`), so the commit could answer the list wrongly.
To keep the overlays gives up the bound on memory. What is left is to end a flush just before a compaction that a list would not outlast, which needs a third layer of changes.
Without that layer the applier would have to wait for a flush under way, and then for its own. Slow readers would so stop every write, which is worse than the list that fails.

**Test.** `TestAListThatACompactionPassesAtOnceOutlastsAShortageOfMemory` (backend) is expected to fail.

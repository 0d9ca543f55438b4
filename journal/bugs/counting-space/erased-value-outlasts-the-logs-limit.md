# An erased value stayed in the log far past the limit

**Status:** open in part.

**Found by** a model-run test of the manual's steps for erasing a value.

**How it showed.** After 1,400 MiB of compare-and-swaps that each changed little, the value was still in the log, which had 8 MiB.

**Cause.** The log is trimmed by its own size, and a rewrite is logged as a difference. Its files are also left, and overwritten, only as they fill. And the log is kept longer for a voter that is away, which the manual had added as an exception.

**Fix.** `defrag` has the log move on to a new file, and delete the present ones in place of reusing them. They are trimmed once clients have written as much as the log usually keeps, with each rewrite at its whole size, and whether or not a voter is away.
A start does the same, so no note on disk is needed. The count then begins again.

**A bug of the first fix.** A model-run test defragmented twice. The second request took over the first one's count, so the logs were cut to 6 MB, and an archiving replica that had missed 12 MB got a lasting gap. Each request now has a count of its own: `TestNoErasureCutsTheLogBelowWhatItUsuallyKeeps`.

**What is left.** The count is in memory. A replica that keeps restarting before it is full keeps the value until its log is trimmed by size. To end that takes a note on disk, and weighing the log's rewrites at a start.
`TestAnErasedValueLeavesTheLogThoughTheReplicaKeepsRestarting` is expected to fail.

**Options that lost.** To weigh every rewrite whole needs a new form of the summaries, and would shorten the log of a store that never erases anything. To trim at once would send a file to each replica that was a moment behind.

**Cost.** After a `defrag` or a restart, a voter that has been away since before it gets a file sooner. The files that the log had then are not reused.

**Test.** `TestAnErasedValueLeavesTheLogThoughLaterWritesAreRewrites` (store).

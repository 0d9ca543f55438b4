# A huge revision held up a lagging replica's watchers

**Status:** fixed.

**Found by** a model-made review of the code. After a deletion of 34 MiB with previous values, every watcher at a lagging replica heard nothing, and Go's client was moved after 3 s.

**Cause.** An excerpt has whole revisions, and at most 32 MiB. The lender closed the line, which the borrower took for a peer that was down. The small revisions just before it were lost with it.

**Fix.** The excerpt ends before such a revision, and a last one names it. Its watchers then get it as those outside a partial replica's prefixes do: in ever smaller parties, or piece by piece, from the leader or the upstream.
Lending it over the line was weighed, and not built. Each stream takes its pieces at its client's pace, so that needs a second kind of line, where the call for pieces already exists.

A model-run test of that fix found that a compaction then ended the stream halfway through the revision, as it always had outside a partial replica's prefixes. The upstream now keeps its view for 30 s after each piece. An election as well still ended it, so a whole replica reads the rest from its own file as soon as that has the revision.

**Test.** `TestALaggingReplicaBorrowsAHugeRevision`. `TestTheFileServesAHugeRevisionThatTheLeaderDidNotLend` has the failure of that path, and `TestABorrowedHugeRevisionOutlastsACompaction` the compaction.

**Cost.** The request has a new flag, without which a lender closes the line as before. The leader reads such a revision once for each stream that takes over 32 MiB of it. While the lender or the leader runs release 6, watchers wait for their own file.

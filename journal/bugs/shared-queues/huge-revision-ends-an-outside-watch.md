# A huge revision ended a watch outside a partial replica's prefixes

**Status:** fixed.

**Found by** the project's own test of a documented limit.

**How it showed.** A deletion of 40 MiB under a watch with previous values ended the stream with `ResourceExhausted`.

**Cause.** The upstream sent only whole revisions, which both replicas hold in memory.

**Fix.** The upstream measures such a revision, and the watcher gets it as a tail, like one from the replica's own file. Its stream asks for a piece at a time, as the client takes them.

**Not chosen.** A higher limit, which would only have moved the fault.

**Cost.** A round trip for each piece of about 512 KiB, for each watcher. A compaction past the revision during the transfer ends the stream with `Unavailable`. An upstream of f7ed10af answers as before, so the stream ends there as it did.

**Tests.** `TestWatchOutsideAPartialReplicasPrefixesGetsAHugeRevision`, `TestOutsideTailComesInOrderOverALinkThatFails` and `TestAHugeRevisionReachesAnOutsideWatchOnceTheUpstreamIsUpgraded`.

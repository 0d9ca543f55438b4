# Another client's previous values ended a small watch at a partial replica

**Status:** fixed.

**Found by** a model-run test of watches and partial replicas, on real processes.

**How it shows.** A watch that was owed 41 small deletions ended with `ResourceExhausted`, because another watch, of another key, had `prev_kv`.

**Cause.** The limit of 32 MiB was applied to a request for all watchers together, with previous values if any wanted them, and with no filter. Whoever watched the key at which room ran out was ended.

**Fix.** The watchers at such a revision become a party, which is halved until its request fits. A request names the filters that all of its party have. Watchers that are themselves owed over 32 MiB [get it in pieces](huge-revision-ends-an-outside-watch.md). An upstream of an earlier release ignores the filters.

**Cost.** Two more requests for each halving.

**Test.** `TestEachOutsideWatcherGetsItsPartOfAHugeRevision`.

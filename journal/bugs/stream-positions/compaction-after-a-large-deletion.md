# A compaction just after a large deletion cancelled watchers of other keys

**Status:** fixed.

**Found by** a model-run test of watches.

**How it showed.** After a deletion of 600,000 keys, a put and a compaction, 10 or 20 of 30 current watchers of another prefix ended as compacted.

**Cause.** A large write publishes no events. The hub took that for a swap: it dropped the waiting batches, and had every watcher read the newest file, which was compacted by then.

**Fix.** Such a write is a batch in the hub's inbox, with its view. Current watchers read it from that view in its turn, and then take the later batches. The applier already ends a batch before a compaction.

**Test.** `TestCompactionJustAfterUnpublishedEventsSparesCurrentWatchers`.

**Cost.** That one pass is not paced. A hub that falls 1,024 batches behind still reads the newest file.

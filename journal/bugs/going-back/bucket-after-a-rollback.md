# After the archive's volume was rolled back, the shipper deleted new files

**Status:** fixed.

**Found by** a model-run test of shipping.

**How it showed.** The directory went back from era 3 to era 1, and began era 2 again. The shipper kept the stale era 3, and deleted files that were seconds old. `snapshot status` of the bucket failed.

**Cause.** A lower era counted as older, whatever else was known.

**Fix.** The era that the head names is the last, for pruning and for the newest point. No file goes that is dated between the anchor and now.

**Option that lost.** To number eras by the clock would make them unique, but lets a wall clock order them again.

**Cost.** None.

**Test.** `TestACopyOfARolledBackDirectoryKeepsItsNewFilesAndDropsTheStale`.

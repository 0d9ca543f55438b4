# Writes ran far past a small quota before the alarm

**Status:** fixed.

**Found by** a model-run test, as a lead.

**How it showed.** With keys of 20,000 bytes, one replica had 35 MB in use under a quota of 4 MiB.

**Cause.** The quota went by the file alone. Up to 20 MiB of changes wait for a flush, and long keys take twice as much again in the index's branches.

**Fix.** Writes that add data wait for a flush whenever twice the waiting changes would take the file 6% past the quota. Without that margin, keep-alives alone would hold up every write to a store that is just short of full.

**Cost.** More flushes in the last 160 MiB of a quota under about 2.6 GiB. Writes that are already on their way through the log still come on top.

**Test.** `TestLongKeysDoNotOverrunTheQuota` (lab/scenarios).

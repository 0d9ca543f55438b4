# `swapline quota list` showed a part of one large deletion

**Status:** fixed.

**Found by** a model-run test of storage and the applier.

**How it showed.** During one deletion of 400,000 keys, the list gave a number in between.

**Cause.** The list adds up the index's weights, and the index has a job's hidden changes. The screening of writes remembered that, and the list did not.

**Fix.** Both get the index from `settledIndex`, which refuses during a job. The call then asks again until the job has ended. The other readers of weights are counts, which take the job's changes off, scans, which check each version, and the applier.

**Test.** `TestQuotaListShowsNoPartOfAJob` failed without the fix. The script that showed the bug passes.

**Turned down.** Taking the job's changes off each prefix's bytes, which means reading every record that it has deleted.

**Cost.** The list waits for a running job.

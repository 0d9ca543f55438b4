# A replaced voter exited at every start after it had followed a restore

**Status:** fixed.

**Found by** a model-run test of replacements on real processes.

**How it showed.** It was killed before it had moved its old disk to `kept/`, and the store was then restored. Each start said that the directory belongs to a read replica.

**Cause.** A read replica's next disk did not carry the assigned role. That was inferred from `doubted/`, which here held the voter's disk and not the read replica's.

**Fix.** `Dir.Replace`, through which every such disk passes, carries the assignment. The inference is gone, but for a disk that has no identity yet.

**Cost.** None.

**Tests.** `TestAReplacedVoterFollowsARestoreBeforeItHasPutItsOldDiskAway` (sim) failed without the fix.

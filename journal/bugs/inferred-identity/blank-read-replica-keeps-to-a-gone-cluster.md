# A read replica that never had a file kept to a cluster that was gone

**Status:** fixed.

**Found by** the simulator: `TestRunbookOfARestore` failed now and then.

**How it showed.** A new read replica had chosen its cluster, and was waiting for its first file. The voters were restored. It never followed them.

**Cause.** With no file it knows no voters to compare, so it was meant to go by its seeds again. But it asked them in its old cluster's name, and they hung up.

**Fix.** It asks in no cluster's name. One that has had a file still goes by its voters, and so follows no empty store.

**Test.** `TestReadReplicaThatNeverHadAFileGoesByItsSeedsAgain` (lab/scenarios).

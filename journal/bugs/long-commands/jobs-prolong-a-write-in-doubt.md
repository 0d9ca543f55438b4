# A write in doubt got no answer while jobs kept running

**Status:** fixed.

**Found by** a model-run test of release 5, in which such a write had no answer after 20 s. The cause was found by reading.

**Cause.** A write's time limit starts anew after each job, since it may be waiting for that job. The search for a lost reply's fate ran under the same limit.
If no replica could tell the fate, a run of jobs kept the client waiting for up to 10 minutes.

**Fix.** The search has a limit of its own, 7 s by default. It needs no job to end: the marker that closes a scope passes jobs.

**Test.** `TestJobsDoNotProlongTheSearchForAWritesFate`, whose answer took 10 min 7 s before.

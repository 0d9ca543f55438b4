# Counts at a past revision inside a write stopped all reads

**Status:** replaced by [jobs](../../decisions/writes/jobs.md) and [their steps](../../decisions/writes/proposing-steps.md), from cluster version 4.

**Found by** a model-run test of storage.

**How it showed.** A put with 127 counts of a million keys, at the revision before it, stopped a sole voter's reads for 21 to 31 s.

**Cause.** Counts and pages were taken to be no work. That holds only at the newest revision, with no filter and no long run of deleted keys. So the command was never long, and no barrier was raised.

**Fix.** From cluster version 3 every replica counts the entries that a range visits, whether or not it builds the reply. At version 2 nothing changes, since a replica of the second release would publish such a command unannounced. Building the reply off the applier needs no version, but is far more code and does not cover the newest revision.

**Cost.** Every replica walks a write's ranges, up to the work that makes it long, where it used to ask the index for a count or skip them. In the same case reads now stop for 0.4 s.

**Tests.** `TestPagesAndCountsAreWorkFromVersion3`, which also shows that none of these is long at version 2.

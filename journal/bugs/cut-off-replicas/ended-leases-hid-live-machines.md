# Leases that ran out hid live machines from the automatic hold

**Status:** fixed. No release had it.

**Found by** a model-run test of [an earlier fix](third-of-a-fleet-started-a-hold.md).

**How it showed.** 240 live machines with leases of 120 s had each let a job's lease run out. The other 120 died, and all leases were held for 15 minutes.

**Cause.** A lease that ran out marked its connection as a former one until its next renewal, so the census saw only the dead.

**Fix.** Only a lease that moves to another connection is evidence.

**Cost.** As in f7ed10af, a program that restarts and abandons a long lease counts twice until that lease is due, so a hold can fail to begin.
The log is the same whether the old connection is closed or only quiet, so no rule that reads only the log gets both cases right. The leader now [asks the replicas](departed-programs-hid-an-outage.md).

**Tests.** `TestAThirdOfAFleetExpiresThoughTheRestHaveLetLeasesRunOut`.

# Lists of leases escaped the budget

**Status:** fixed.

**Found by** a model-run test under heavy load.

**How it showed.** Many such calls took a replica to about 3 GB.

**Cause.** The list was not charged while it was built.

**Fix.** It is charged for each lease.

**Test.** `TestListOfLeasesIsChargedAsItIsBuilt` failed without the fix. The script that showed the bug passes.

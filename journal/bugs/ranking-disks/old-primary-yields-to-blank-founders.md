# The old primary yielded to a cluster with no file

**Status:** fixed.

**Found by** a model-run test of members and regions.

**How it showed.** The only founder with a file was lost. The old primary returned and set its disks aside, so nobody served.

**Cause.** Blank founders counted towards a majority.

**Fix.** Only founders with files count, and a founder counts as working only once its cluster has committed an entry. `accept` still does not find a disk that was set aside in a rightful yield.

**Cost.** The old primary serves on during the first transfer.

**Tests.** `TestOldPrimaryKeepsItsDisksUntilTheNewOneHasFiles` (lab/sim).

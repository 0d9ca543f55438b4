# The upgrade's own backup restored without the hold

**Status:** fixed.

**Found by** a model-run test of the manual's upgrade.

**How it showed.** The manual took the backup before `upgrade hold`. Its restore started at the new version with no word, and the earlier release was kept out.

**Cause.** The hold is part of the data.

**Fix.** The manual takes the backup after the hold. A restore of older data with no hold says that the version will rise, and how to avoid that.

**Option that lost.** To start every restore at its data's version would leave old backups' clusters without the fixes until somebody noticed.

**Cost.** None.

**Test.** `TestARestoreOfOlderDataWithNoHoldSaysThatTheVersionRises`.

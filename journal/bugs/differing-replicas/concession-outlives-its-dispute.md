# A concession outlived its dispute

**Status:** fixed.

**Found by** a model-run test of the fix for [lost directories](lost-directory-chooses-a-side.md), which caused it. **Fixed.**

**How it showed.** `concede` was created beside the disk of a running voter, and a verdict then confirmed that voter. The file stayed, so damage to that disk could have chosen a side in a later dispute.
The manual's "in each data directory" could be read as asking for that.

**Cause.** A replica deleted the file only as it first caught up after a start.

**Fix.** It also does so when its dispute ends. The manual now names the emptied directories. A file that is created while there is no dispute stays until the next start.

**Test.** `TestConcessionThatWasNotNeededEndsWithItsDispute` (lab/scenarios) failed without the fix.

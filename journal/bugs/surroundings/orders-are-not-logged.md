# Drains, upgrades, promotions and cuts were not logged with their caller

**Status:** fixed.

**Found by** a model-run reading of the code, and then shown on real processes.

**Cause.** Each handler logs its own change, and these four did not. That breaks the manual's promise for administrative changes.

**Fix.** They log it, under the allowance for changes of members.

**Test.** `TestTheLogNamesWhoGaveAnOrder` (api) covers drains and upgrades. The lines for regions and cuts have no test.

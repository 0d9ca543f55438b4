# Lock erased the value of a campaign with the same name and lease

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** The election's leader had no value afterwards.

**Cause.** Lock wrote an existing key again with no value.

**Fix.** That put has `ignore_value`.

**Tests.** `TestLockKeepsTheValueOfAWonCampaign`.

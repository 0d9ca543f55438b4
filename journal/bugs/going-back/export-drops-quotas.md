# An export left quotas behind, and did not say so

**Status:** fixed.

**Found by** a model's reading of the export.

**Cause.** etcd's file has no place for quotas, caps or rate limits. Neither the command nor the manual said so, though an export is also the way back to an earlier release.

**Fix.** The command says how many it leaves behind.

**Cost.** None.

**Test.** `TestAnExportSaysThatItLeavesQuotasBehind` (lab/scenarios).

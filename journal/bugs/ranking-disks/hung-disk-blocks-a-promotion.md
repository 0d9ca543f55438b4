# One hung disk blocked a forced promotion

**Status:** fixed.

**Found by** a model-run test of members and regions.

**How it showed.** Every command timed out while one replica of three had a hung disk.

**Cause.** That replica answered from memory, so each order counted on it.

**Fix.** Each replica writes to its disk before any takes the order. One that cannot is named in a refusal, and can be given up.

**Cost.** Two syncs at each replica, in a dry run too.

**Tests.** `TestForcedPromotionNamesAHungDiskAndCanGoWithoutIt` (lab/sim).

# Leases ended in a copy, and `make-mirror` deleted live keys

**Status:** fixed.

**Found by** a model-run test of the operator's tools. That a copy of a kept disk loses its leased keys was a lead from reading, which the test below confirmed.

**How it showed.** One TTL after the manual's steps had brought keys back, those that had been on leases were deleted from the live cluster.

**Cause.** A restored copy is a whole store, in which nobody renews. `make-mirror` passes its expiries on.

**Fix.** `snapshot restore --hold-leases` writes a hold into the restored file, and both pages use it. `swapline leases hold` after the start would race with a short TTL, and ends after a week.
The flag cannot be implied by `--store-id`, which also makes stores that clients use. A script written from the fourth release's manual must add it.

**Cost.** One flag. The hold has the format that the fourth release reads.

**Test.** `TestACopyThatTheManualServesKeepsItsLeasedKeys` (lab/scenarios), which takes the flags from the pages.

# The accepted disks of a failed promotion waited for themselves

**Status:** fixed.

**Found by** a model-run test of members and regions.

**How it showed.** A forced promotion lost its best disk, and the runbook's `accept` gave no cluster. Each founder asked for three read replicas to be started, which were the founders.

**Cause.** The old cluster's file lists the standby as read replicas. Only the URLs of `--wait-for` were checked against the founders'.

**Fix.** No founder is awaited as a read replica. Its disk is ranked with the others. That [went too far](blank-founder-passes-for-a-read-replica.md), and was narrowed.

**Cost.** None.

**Tests.** `TestDisksOfAFailedPromotionDoNotWaitForThemselves`, and the seeded `TestRunbookOfAForcedPromotion` (lab/sim).

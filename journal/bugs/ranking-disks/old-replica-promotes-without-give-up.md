# A promotion through a replica of the fourth release needed no `--give-up`

**Status:** fixed.

**Found by** a model-run test of the fixes to promotions and `accept`.

**How it showed.** In a partly upgraded standby, the new command reached a replica of the fourth release. That promoted the region without the stopped replica that had the last write.

**Cause.** Only the replica that takes the order checked [who is left out](promotion-leaves-out-the-best-disk.md). The command and the other founders trusted it.

**Fix.** The command begins with a dry run, and refuses if that lists an absentee which is neither named nor shown to be empty. That alone is not enough, as the order may reach another replica, or one may fall silent meanwhile. So an upgraded founder with a file also refuses an order of the fourth release that leaves anybody out. The command then tries its next endpoint.

**What is left.** If the replica that takes the order and every founder with a file run the fourth release, a replica that falls silent between the dry run and the order is left out. The command prints its name. [A later fix](old-replica-drops-one-that-falls-silent.md) closes that, and replaces the dry run.

**Cost.** A second round of questions in each forced promotion. In a partly upgraded standby, going without a replica needs an upgraded one's endpoint and the new command.

**Tests.** `TestCommandGivesTheFourthReleaseNoForcedPromotion`, `TestUpgradedReplicaTakesNoOrderOfTheFourthReleaseThatLeavesOneOut` (lab/scenarios).

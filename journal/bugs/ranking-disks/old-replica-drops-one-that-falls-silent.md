# A replica of the fourth release left out one that had just fallen silent

**Status:** fixed.

**Found by** a model's reading of [the earlier fix](old-replica-promotes-without-give-up.md).

**How it showed.** By reading only: the replica that takes the order and every founder with a file run the fourth release, and another falls silent after the command's dry run. The promotion then goes without it. The test shows that the command gave that release the order, and does not hit the instant.

**Cause.** That release's order takes no condition, so no check before it can bind it. The earlier entry concluded that nothing could prevent this, and overlooked that the order need not be given.

**Fix.** The command sends a forced promotion under a method that only upgraded replicas have, and goes round its endpoints for 2 s to find one. That replica names the founders, and those of the fourth release keep to its list. The command's own dry run and its judgement of that are gone.

**Cost.** If the whole standby runs the fourth release, one replica must first be restarted on this build, which needs no primary. Any command takes 2 s longer to say that its replicas are too old for it.
That release's own command, among its own replicas, behaves as it did.

**Test.** `TestCommandGivesTheFourthReleaseNoForcedPromotion` (lab/scenarios).

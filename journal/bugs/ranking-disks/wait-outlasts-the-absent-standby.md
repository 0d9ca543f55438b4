# Starting the absent voter did not end the wait after a reboot

**Status:** fixed.

**Found by** a model-run test of members and regions.

**How it showed.** Two of three were promoted, and one rebooted. The third was started, and the wait went on.

**Cause.** It ran as a read replica, which the waiting voters did not ask.

**Fix.** A read replica there that is blank, or of the replaced cluster, counts as a voter with no disk.

**Cost.** One more call in each round of that wait.

**Tests.** `TestReplicaThatMissedAPromotionEndsTheWaitAfterAReboot` (lab/sim).

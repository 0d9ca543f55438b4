# One member's clock step had `revert` undo a later write

**Status:** fixed.

**Found by** a model-run test of `revert`.

**How it showed.** A follower's clock was 15 s slow, and was put right. `revert --seen TIME` at the leader then took revision 81 for 27, and undid a later write.

**Cause.** A member kept wall times, and gave its peers `now - at` as each point's age. After a step forward, its points looked older, and overruled the true ones.

**Fix.** Points count on the monotonic clock. The one wall clock that is left is that of the replica which is asked. It now reports its reading, and the command refuses a time if that is over a second from its own machine's.

**What is left.** A member on release 6 still gives wrong ages, so [those are not used](release-6s-clock-shifts-times.md).

**Cost.** None.

**Tests.** `TestAStepOfOneMembersClockMovesNoRevisionInTime` and `TestATimeIsRefusedIfTheReplicasClockIsAnother`.

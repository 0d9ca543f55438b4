# A voter that was down while a switch was turned back gave up its disk

**Status:** fixed.

**Found by** a model-run test of members and regions.

**How it showed.** On its return it logged that another disk had taken its place, and fetched a whole file.

**Cause.** The switch had removed it, and the turn had made a new place at its address. Its peers answered "replaced" for any member there, even one that no disk had claimed.

**Fix.** A greeting says whether its sender has a region. For such a sender an unclaimed place counts as "removed", so it becomes a read replica and applies for that place with its disk. Other replicas get the old answer, since "removed" would stop them.

**Cost.** One field in the greeting. A peer of the fourth release ignores it, and answers as it did.

**Tests.** `TestVoterThatIsDownWhileASwitchIsTurnedBackKeepsItsDisk` (lab/sim).

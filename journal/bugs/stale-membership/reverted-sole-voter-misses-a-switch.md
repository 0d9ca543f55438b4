# A sole voter that was reverted to before its standby was registered served alone

**Status:** fixed.

**Found by** a model-run test of members and regions, by reading. The simulator then showed it.

**How it showed.** After a planned switch, the old primary's only voter was rolled back. Beside the new primary, it answered linearizable reads without that one's writes.

**Cause.** Its disk had no record of the regions, and a sole voter asked only the replicas of its `initial-cluster`.

**Fix.** While it knows of no standby, it also greets the replicas in `follow`, which tell it that it was removed. That does not help after a forced promotion, since a primary yields only to a standby that its own log has registered.

**Cost.** Until a standby is registered, its replicas refuse those greetings.

**Tests.** `TestSoleVoterThatIsRevertedToBeforeASwitchDoesNotServeAlone` (lab/sim).

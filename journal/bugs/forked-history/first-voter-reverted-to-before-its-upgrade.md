# A first voter that was reverted to before its upgrade kept its own history

**Status:** replaced by [epochs](../../decisions/membership/epochs.md).

**Found by** a model-run test of the fix for [a reverted first voter](reverted-first-voter-outgrows-its-peers.md).

**How it showed.** A sole voter of the second release was upgraded, and given two peers. Its volume was reverted to before the upgrade. Out of their reach it took 100 writes and restarted once.
With them in reach again, it went on answering linearizable reads with a value that had been overwritten.

**Cause.** A run was noted only if it began at cluster version 3. This one began at version 2 and raised it, so nothing said that the peers' counter had been passed in another history.

**Fix.** A sole voter notes such a run at its first upkeep after the version has risen. No earlier build can open the disk from then on.

**Cost.** One sync, when a sole voter is upgraded.

**Left.** An earlier release notes no runs. A reverted voter that outgrows its peers on one, and is upgraded only then, is not exposed by the counter. Its disk looks like a sound one whose peer last heard it before the upgrade.
`TestACounterThatADiskPassedBeforeItsUpgradeIsNotBelieved` (join) is expected to fail. Peers that have a leader [now expose it in another way](reverted-first-voter-goes-on-beside-its-peers.md).

**Test.** `TestFirstVoterRevertedToBeforeItsUpgradeGivesWay` (lab/scenarios) failed without the fix.

**A model-run test of the fix** found no fault in eight runs from both releases, on a build with the later fix too. Four killed a reverted voter just after its version rose, or after 60 writes, and it gave way.
Four killed a sound one five times around its upgrade, grew it, and restarted it 32 times while one peer or the other was away. No disk was doubted.

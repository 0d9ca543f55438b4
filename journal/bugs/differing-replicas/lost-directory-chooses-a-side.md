# A lost data directory chose the other side of a dispute

**Status:** fixed.

**Found by** a model-run test of the fix for [a disk that heals in a dispute](healing-disk-chooses-a-side.md). **Fixed.** It was never released.

**How it showed.** One right voter was in dispute with a wrong one and its copy. Its whole data directory was deleted. It rejoined, and the cluster served the wrong value.

**Cause.** An operator chose a side by emptying a disk, and a machine that loses its volume takes the same steps.

**Fix.** The rule is turned round. No new disk replaces the last voter of a side, unless its data directory has a file named `concede`. No accident makes one. The application says that, in place of
whether a disk was set aside. So a replica of an earlier release, which could say neither, is now refused too. The file is deleted once the replica has caught up, so that it cannot speak for a later dispute.

**Also considered.** Leaving `member remove` as the only choice. That needs root's token from before the dispute, and cannot commit while the third voter waits for a file.

**Cost.** One more step for the operator, which the refusal names. A leader that is not in the dispute does not know the sides, and refuses every replacement without the file while any member is in dispute.
During an upgrade that can last until the upgrade is finished.

**Tests.** `TestRightVoterThatLosesItsDirectoryInADisputeChoosesNoSide` (lab/scenarios) was an expected failure. It now also requires the refusal, and asks all three voters.
The three tests that settle a dispute by emptying a disk now create the file too, and one requires that it goes.

A model-run test of the fix found that [an unused concession stayed](concession-outlives-its-dispute.md).

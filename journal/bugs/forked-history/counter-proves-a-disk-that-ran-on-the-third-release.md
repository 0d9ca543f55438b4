# A counter proved a reverted disk that had run on the third release

**Status:** fixed.

**Found by** a model-run test of upgrades.

**How it showed.** In an upgrade, a voter was pictured, went back to 9055fe2 and saved a write with one peer. It then started on the picture with the new build, and made a majority with the third voter. The write was gone.

**Cause.** That release keeps no counter, so the counter was still level with the picture.

**Fix.** Below cluster version 4, a counter can expose a disk but proves none. From version 4 on, that release cannot open the disk.

**Cost.** Until the version rises, every restart counts as a reboot, so a bare majority waits.

**Tests.** `TestVoterThatIsRevertedAfterARunOnTheThirdReleaseLosesNoWrite` (lab/scenarios).

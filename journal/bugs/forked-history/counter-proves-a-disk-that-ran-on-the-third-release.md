# A counter proved a reverted disk that had run on the third release

**Status:** fixed.

**Found by** a model-run test of upgrades.

**How it showed.** In an upgrade, a voter was pictured, went back to 9055fe2 and saved a write with one peer. It then started on the picture with the new build, and made a majority with the third voter. The write was gone.

**Cause.** That release keeps no counter, so the counter was still level with the picture.

**Fix.** Below cluster version 4, a counter can expose a disk but proves none. From version 4 on, that release cannot open the disk.

**Cost.** Until the version rises, every restart counts as a reboot, so a bare majority waits. Two older tests restart an upgraded voter into a bare majority, which it cannot tell from this loss, so they now run `swapline resume`.
One of them showed that a voter which has missed a removal saw no majority, and so no wait to explain or end. It now also asks peers that are ahead for their membership.

**Tests.** `TestVoterThatIsRevertedAfterARunOnTheThirdReleaseLosesNoWrite` (lab/scenarios).

# A counter proved a reverted disk that had run on the third release

**Status:** replaced by [serving only from version 5](../../decisions/operations/serve-from-version-5.md): this build no longer runs beside that release.

**Found by** a model-run test of upgrades.

**How it showed.** In an upgrade, a voter was pictured, went back to 9055fe2 and saved a write with one peer. It then started on the picture with the new build, and made a majority with the third voter. The write was gone.

**Cause.** That release keeps no counter, so the counter was still level with the picture.

**Fix.** Below cluster version 4, a counter proves a disk only if [a tripwire](restart-counts-as-a-reboot-at-version-3.md) shows that the release has not run. From version 4 on, that release cannot open the disk.

**A first fix** let no counter prove a disk below version 4, which made a bare majority wait after any restart. Two older tests then had to run `swapline resume`.
One of them showed that a voter which has missed a removal saw no majority, and so no wait to explain or end. It now also asks peers that are ahead for their membership.

**Tests.** `TestVoterThatIsRevertedAfterARunOnTheThirdReleaseLosesNoWrite` (lab/scenarios).

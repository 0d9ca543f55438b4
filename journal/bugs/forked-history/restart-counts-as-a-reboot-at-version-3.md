# At cluster version 3, a plain restart counted as a reboot

**Status:** replaced by [serving only from version 5](../../decisions/operations/serve-from-version-5.md): this build no longer runs beside that release.

**Found by** a model-run test of [an earlier fix](counter-proves-a-disk-that-ran-on-the-third-release.md), which had caused it.

**How it showed.** Five voters with the version held at 3 were killed, and three did not resume. That broke write-4 and disk-17.

**Cause.** No counter proved a disk that 9055fe2 could open.

**Why peers cannot help.** Take a voter that is killed and restarted beside one that was down. In another run it goes back to 9055fe2 in between, saves a write with the third voter, and is reverted.
The two volumes are the same in both runs. The first must go on and the second must wait, so the old release has to leave a trace off the volume.

| Idea | Verdict |
|---|---|
| Close the disk to 9055fe2 until a clean stop | There would be no way back from a build that crashes |
| Distrust the counter only after a clean stop | A picture of a killed voter still loses the write |
| Make `lock` a link, whose target the release creates | It would not start once a reboot had taken the target's directory |
| **Make `member` a link to a link** | Chosen. The release looks there for etcd's files, and ignores any error |

**Fix.** At version 3, `member` in the data directory leads to a dangling link in `/dev/shm`, whose time of access is zero. A look through it sets that time. The counter proves the disk only while it is zero.
This build does not look through it, tries the link out when it makes it, and removes it at version 4.

**Cost.** At version 3 a restart still counts as a reboot where `/dev/shm` notes no reads or is emptied, as by a plain container's restart, or if another program has followed the link since shortly before the stop. `--counter-dir` proves nothing after a reboot.

**A first version lost a write,** as a model-run test of it found. It had the link in `/run`, which is read-only under the systemd unit of 9055fe2, and the kernel notes no read through such a mount. A container's own `/run` hid the release too.

**Tests.** `TestAnyThreeOfFiveKilledVotersResumeWhileTheThirdVersionIsHeld`, `TestUpgradedVoterThatMissedAMoveFindsAnOldBuild` and `TestVoterThatMissedARemovalResumesWithAnOldBuild` (lab/scenarios), which run no `swapline resume`. `TestOnlyAnOldReleaseTripsTheGuard` (proof/counterfile).
The picture in `TestVoterThatIsRevertedAfterARunOnTheThirdReleaseLosesNoWrite` includes the link.
The test of a missed move failed one run of nine, in which it killed the voter within 170 ms of its first link on this build, probably before it had a counter. These tests now wait for that counter.

**A plain container's restart must count as a reboot.** Its `/run` lasts, so the tripwire could lie there. But the old release has another image, and so runs in another container, which shares only the volume.
Stop the new container, run the old one, revert the volume, and start the new one again: each of its files is as after a plain restart, wherever the tripwire is. A peer that was down meanwhile knows nothing either.
So a rule that proves the one proves the other, and loses a write. The wait ends for good at cluster version 4.

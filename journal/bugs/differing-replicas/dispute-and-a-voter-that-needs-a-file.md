# A dispute never ended if the third voter needed a file

**Status:** fixed.

**Found by** a model-run test of the fix for [audits with no verdict](undecided-audit-goes-on-serving.md), which caused it. It was never released.

**How it showed.** Two voters were in dispute, and the third came back behind the trimmed log. The wrong one's disk was emptied, as the manual says. The cluster stayed down, with two sound disks of three.

**Cause.** A circle. The right voter sent no file until the wrong one had left the membership. That change had to be saved by the third voter, which could save nothing without a file.

**Fix.** While a peer waits for a file, a member in dispute takes a voter off the other side as soon as a new disk applies for its place, answers at its address, and the old one is silent (`raftnode/admission.go`).
Those are the grounds on which the leader would replace it. The change is not saved: after a restart the new disk applies again.

**Also considered.** Sending files during a dispute. The third voter might then take the wrong one's over its own sound state.

**Cost.** None outside a dispute. The cluster resumed about 10 s after the disk was emptied, in the one run that was timed, because the leader first waited out an audit that could not commit.

**Test.** `TestDisputeIsSettledByEmptyingADiskWhileTheThirdVoterNeedsAFile` (lab/scenarios). It failed without the fix.

A model-run test of the fix damaged the right voter's disk in place of emptying the wrong one's. The wrong side [then counted as chosen](healing-disk-chooses-a-side.md), about 7 s later.

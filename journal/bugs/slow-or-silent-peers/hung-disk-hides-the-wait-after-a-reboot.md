# A hung disk hid the wait after a reboot

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** One voter's disk hung, and the leader of three rebooted. The two sound voters elected nobody and gave no reason. Neither `swapline resume` nor `--unproven-wait` ended that.

**Cause.** The election needed the third vote, which cannot leave before a sync. But the wait was judged by reports, which need none, so it seemed that nobody was missing.

**Fix.** A voter whose running sync has lasted three election timeouts counts as absent, and the reason names it. That covers a full disk too.

**A failed try** went by the voter's own verdict that its log had stalled. It reaches that verdict by comparison with peers that follow a leader, and so never does if the leader goes first.

**Cost.** `--unproven-wait` now also gives up waiting for such a voter, as it does for one that is down.

**Tests.** `TestMajorityThatWaitsForAVoterWhoCannotSyncSaysSoAndResumes` (lab/crashtest).

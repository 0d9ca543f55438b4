# After a power cut in a replacement, the voters waited for an heir that was running

**Status:** fixed.

**Found by** a model-run test of replacements on real processes.

**How it showed.** The power went while the heir's claim was uncommitted. All came back, and there was no leader until `swapline resume`.

**Cause.** Any change at the log's end counted as a possible promotion, so every learner had to report. The heir was still a read replica, and needed a leader to become one.

**Fix.** The voters read the change, and wait only for the learner that it promotes. If the log no longer has it, they wait as before.

**Cost.** None.

**Tests.** `TestUnprovenVotersWaitOnlyForTheLearnerThatTheirLogPromotes` (raftnode) failed without the fix. `TestAReplacementGoesOnByItselfAfterAPowerCutAtAnyStep` (sim) cuts the power at twelve moments, but passed without it.

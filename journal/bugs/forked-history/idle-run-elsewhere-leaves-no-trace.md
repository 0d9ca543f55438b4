# A volume's run on another machine left no trace

**Status:** fixed, but for [a limit](../../../docs/known-issues.md).

**Found by** a model-run reading of [the rule on proving a disk](../../decisions/membership/proving-a-disk.md).

**How it showed.** A volume ran on a second machine, and saved a write while one peer was down. Reverted and back on the first, it was proven by that machine's counter, and made a majority with that peer.

**Cause.** Only a peer can know of the run on the second machine, and nothing made sure that this one did.

**A first fix** had the run add two to its counter and report that. A peer that stopped before its next sync, or was out of reach, still knew nothing. The write was lost in 1 run of 8.

**Fix.** An unproven follower counts for nothing until so many peers know of its run that every majority has one (`raftnode/trace.go`). It calls each, and one passes the word on to those that it cannot reach.
A candidate's report goes ahead of its request for votes, so each grant says as much. A peer keeps the word in its own counter's file (`witness/runs.go`). That needs no sync, so a hung disk keeps nobody out.
A peer that loses the file is unproven itself, and gets the word back in the answers to its own calls.

**Cost.** After a reboot, a follower waits for one sync and one call before it counts or serves.

**What no code can mend.** `swapline resume` lets the run go on while a peer is down throughout. That peer and the reverted volume, back beside its old counter, then equal a sound majority after a crash, which reboot-3 promises to go on.
A peer on an earlier release lacks the call, and is not waited for. A new member is told of earlier runs, but its promotion does not wait for that.

**Tests.** `TestVolumeThatIsRevertedAfterARunOnAnotherMachineLosesNoWrite` (lab/scenarios), `TestANoteLastsAsLongAsItsCounter` (counterfile). `TestVolumeThatIsRevertedAfterAResumeOnAnotherMachineLosesNoWrite` is expected to fail.

# A volume's run on another machine left no trace

**Status:** open in part. What remains is a [known issue](../../../docs/known-issues.md#a-volume-is-reverted-after-a-run-on-another-machine).

**Found by** a model-run reading of [the rule on proving a disk](../../decisions/membership/proving-a-disk.md).

**How it showed.** A volume ran on a second machine, and saved a write while one peer was down. Reverted and back on the first, it was proven by that machine's counter, and made a majority with that peer.

**Cause.** The peer had confirmed the run on the second machine, but knew only its counter. In an idle cluster that had not moved, however long the run lasted.

**Fix.** An unproven voter adds two to its counter when it confirms a leader, and reports that ahead of its first acknowledgement. A peer saves the first rise of a run at once.

**Cost.** One sync at each voter after a reboot.

**Left.** A peer that stops between confirming the run and saving the rise, which takes a sync at each end. A voter that confirms a newly elected leader need not have reached the other peers at all.
To wait for the peers' syncs would close that, but one hung disk would then keep a rebooted voter of three out. That was not built.

**Tests.** `TestAnIdleRunLeavesTheCounterOfAnotherMachineBehind` (raftnode). `TestVolumeThatIsRevertedAfterARunOnAnotherMachineLosesNoWrite` stops the peer just after the confirmation, and still lost the write in 1 run of 8.

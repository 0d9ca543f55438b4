# A copy of a voter's volume displaced its original

**Status:** open. The fix below was undone.

**Found by** an earlier model-run test. It was a known issue.

**How it showed.** One voter of three started on an image of a second's volume, while the second was cut off. On its return the second set its sound disk aside, and the cluster waited for an operator.

**Cause.** Of two processes with one ID, the one that greeted later gave way.

**Fix.** The one at the member's listed address wins, if the other is elsewhere, is unproven, and has saved nothing since its start. It has then promised nothing. Its counter is not recorded meanwhile, or the original would look rolled back.

**A failed try.** At first the copy only lost its link. The third voter's probes still went to the copy, so the original seemed dead when the copy greeted again, and 2 of 8 runs hung. A displaced run is now remembered and turned away.

**Why it was undone.** A model-run test of the fix, 9e85bc4c, lost an acknowledged write. A voter had really moved, on an image of its volume, while the third voter was down. It saved a write and rebooted, and then its old machine started again.
By the third voter's old list, the moved voter was an idle copy, so the stale original displaced it. "Nothing since its start" says nothing of earlier runs. The old bug only makes the cluster wait.

**Weighed, and not built.** To displace a process only if its log and term are not ahead would have saved that write, but not a vote in the same term. And the original also gives way as rolled back, since the peers have saved the copy's raised counter.
They must save that, or a volume that has moved could be rolled back to its old machine's counter unseen. To take it back on one voter's judgement risks a write, in order to spare a wait.

**Test.** `TestClusterOutlastsACopyThatStartsWhileItsOriginalIsCutOff` (lab/scenarios) is expected to fail.

**The advice was wrong too.** The manual said to run `swapline resume`, which goes on from the copy and drops what only the original has. It now says to run `swapline accept`, which takes up the disk that was set aside.
`TestAcceptKeepsTheWritesOfADiskThatGaveWayToItsCopy` follows those steps.

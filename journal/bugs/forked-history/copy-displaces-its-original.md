# A copy of a voter's volume displaced its original

**Status:** fixed.

**Found by** an earlier model-run test. It was a known issue.

**How it showed.** One voter of three started on an image of a second's volume, while the second was cut off. On its return the second set its sound disk aside, and the cluster waited for an operator.

**Cause.** Of two processes with one ID, the one that greeted later gave way.

**Fix.** The one at the member's listed address wins, if the other is elsewhere, is unproven, and has saved nothing since its start. It has then promised nothing. Its counter is not recorded meanwhile, or the original would look rolled back.

**A failed try.** At first the copy only lost its link. The third voter's probes still went to the copy, so the original seemed dead when the copy greeted again, and 2 of 8 runs hung. A displaced run is now remembered and turned away.

**Cost.** None. A copy that has followed a confirmed leader still wins, and the original then heals.

**Test.** `TestClusterOutlastsACopyThatStartsWhileItsOriginalIsCutOff` (lab/scenarios).

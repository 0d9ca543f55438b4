# A start before the volume was mounted blocked the first bootstrap

**Status:** fixed.

**Found by** a model-run test of [the fix for unmounted volumes](unmounted-volumes-found-an-empty-store.md), which had caused it.

**How it showed.** A voter was started once without its volume, and then with it. It advised mounting the former volume, and all voters waited.

**Cause.** Each start noted its volume, even if the directory had never held a store.

**Fix.** An unused directory gets its note with its first counter, which is before it votes or saves anything.

**Cost.** None. A new cluster on new volumes still waits if the machine has a note of a real store, whatever its token.

**Tests.** `TestFirstBootstrapFollowsAStartWithoutTheVolume` (lab/scenarios), `TestNoteOfAVolumeIsFoundOnTheDeviceBeneathIt` (proof/counterfile).

# A write that etcd refused for space was applied

**Status:** fixed.

**Found by** a model-run test of the first fixes, on real processes.

**How it showed.** Pointed at etcd at its quota, 31 of 32 such puts were in the store, and `OutcomeUnknown` was false.

**Cause.** etcd applies the write that finds its store full.

**Fix.** From a server that is not Swapline, that error leaves the outcome unknown.

**Cost, and what lost.** There, and at release 5 or behind another proxy, the error no longer equals `ErrNoSpace`. It keeps the words.

**Test.** `TestAWriteThatFindsEtcdFullMayBeApplied` failed without the fix.

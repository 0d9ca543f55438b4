# A write that was reported as refused applied through its hedge

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** While writes had no IDs, a put ended in `no leader`, and was in the store.

**Cause.** The first try was still greeting its replica when the hedge sent the only copy. The first try's refusal was taken for that copy's.

**Fix.** One function judges every attempt. While a copy is in doubt, it returns only an error for which `OutcomeUnknown` holds.

**Cost, and what lost.** None.

**Test.** `TestTheFirstTrysRefusalSaysNothingOfTheHedge` failed without the fix.

# Two clients' sorted lists disconnected a third

**Status:** fixed.

**Found by** a model-run test of the clients.

**How it showed.** A steady scan at 100 kB/s lost its connection while two others listed 50 MB in descending order. The budget was never half used.

**Cause.** The pool counted as short while a claim waited for the one oversize place. So every slow connection was closed in turn, though none had that place.

**Fix.** A wait for the place closes only a stalled connection that holds it. The rest go only while over half of the pool is used.

**Cost.** None.

**Tests.** `TestAWaitForTheOversizePlaceClosesNoOtherConnection` failed without the fix. `TestAStalledHolderOfTheOversizePlaceIsClosedOnceItIsWanted` holds the other half.
`TestOneClaimAtATimeOutgrowsThePoolAndTakesNothingFromIt` asserted the old signal, and now asserts the new one.

# A closed registration overwrote its successor

**Status:** fixed.

**Found by** a model-run test of the first fixes, on real processes.

**How it showed.** A program closed its registration, and the next took the lease from the file. A late `Put` of the first then passed.

**Cause.** Both had the same lease, so the claim held for both.

**Fix.** `Put` is refused once the registration has ended, and one that is under way ends with it.

**Cost, and what lost.** A program can no longer `Put` after `Close`.

**Test.** `TestAClosedRegistrationLeavesTheNextWithItsFileAlone` failed without the fix.

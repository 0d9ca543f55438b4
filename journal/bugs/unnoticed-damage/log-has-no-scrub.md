# The log has no scrub

**Status:** fixed.

**Found by** [a model-run review of storage](../../reviews/leads-storage.md), by reading. A changed byte in an old entry then went unreported on a running voter.

**Cause.** The scrub reads only the storage file. An entry's checksum is checked when the entry is read, so the damage is never believed.

**Fix.** Each replica reads its log from the disk, past the kernel's cache, and sets a damaged disk aside (`store/scrub.go`). A sole voter only logs an error: nobody could take its place, and a trim may remove the entry unread.

**Cost.** Reads of up to 2 MiB every 4 s.

**Test.** `TestScrubFindsDamageInTheLog` (lab/scenarios).

**A fault of the fix.** At first only a sole voter was spared. A model-run test then stopped a cluster of three, with one voter down, by one rotten entry. A voter now goes on until the others are a fit majority. The test has that case, which was seen to fail only by the tester's script.

# A flipped bit in an identity's version made the replica exit at every start

**Status:** fixed.

**Found by** the simulator's `damage` fault, in seed 731390.

**Cause.** The checksum of `identity.json` covered only its body. One bit turns the version 6 beside it into 7, and a build must not touch the disk of a later release. So the replica exited, where it should have healed.

**Fix.** The version has a checksum of its own, which earlier releases ignore. Comparing it with the version in the body was rejected: a later release may raise the outer one alone, and its disk would then be taken for damaged.

**Test.** `TestNoFlippedBitMakesAnIdentityPassForALaterReleases` failed without the fix.

# A corrupt state can pass for a fork

**Status:** open.

**Found by** a model's reading, and shown in a package test.

**How it shows.** A replica has made a revision that no entry holds, and needs a file. Its donor no longer has the digest at that entry. The replica finds a revision that the newer file lacks, and the store stops until `swapline resume`.

**Cause.** Only the digest tells the same entries with another state from other entries in the same epoch.

**The option that lost.** A review proposed a dispute in place of a conflict whenever the epochs agree. But a leader that was rolled back with its memory leaves just this evidence: see the last case of `TestAFileShowsAForkWithinAnEpochAtAnyDistance`.
A dispute would let the voters serve on without an acknowledged write, against fork-3 and fork-8. A stop loses nothing.

**Test.** `TestACorruptStateIsNoConflictThoughTheDonorLacksItsDigest` (store) is expected to fail.

**A related report is no conflict.** A partial replica at times leaves its upstream for "another history" just after its file, and attaches again. It takes no mark, and stops nobody.
By reading, a read index that was given before the upstream had subscribed it is no milestone of the feed, and so looks like a broken promise (`follow/milestones.go`). That was not reproduced.

# A recent copy of an archive passed for its newest point

**Status:** fixed.

**Found by** [a model-run review](../../reviews/review-of-the-archive-and-revert.md), which left it because no file in a copy could show it.

**Cause.** A restore with no `--until` went by the age of `0-newest` alone, so a copy lacked up to a minute of writes that the original had.

**Fix.** `0-newest` has the birth time and inode of the file that it names, and a copy of any age needs `--until`. A snapshot of the volume keeps both, so the rule of a minute stays for that, and for what the fourth release wrote.

**Test.** `TestAFreshCopyNeedsAPoint`. The simulator requires the refusal too.

The same review left that a revision which only an abandoned era has is restored from that era. That stays: it is how writes that a rollback lost are got back,
no other state in the archive has that revision, and a revision that two eras have is refused.

# A revert put back a key that was created and deleted just ahead of it

**Status:** replaced by [a condition that sees deletions](../../decisions/operations/unchanged-since.md).

**Found by** a model-run audit of the manual's caveats. It was left by [an earlier fix](revert-repeated-a-write.md).

**Cause.** No condition tells a key that was deleted again from one that stayed absent, and the command's watch hears of both changes a moment late.

**Fix.** After each transaction, the command waits until its watch has reached that revision. If a key that it has recreated had an earlier change, it deletes its own version and lists the key as skipped.

**What is left.** The key exists between those two writes, and stays if the command is killed there. By reading, so does one from a try that was answered with a time-out, and enters the log after the second try and a client's deletion.
Only a condition on deletions would end that. etcd's API has none, so it would be a new kind of request, which could not serve before a migration's cut.

**Test.** `TestRevertKeepsADeletionThatComesJustAheadOfItsWrite`. `TestRevertNeverShowsAKeyThatWasDeletedJustAheadOfItsWrite` is expected to fail.

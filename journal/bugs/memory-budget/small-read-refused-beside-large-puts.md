# A small read failed beside its client's large puts

**Status:** fixed.

**Found by** a model-run test of [the fix for reset writes](reply-waits-for-its-own-requests-memory.md). Under a limit of 256 MiB, 2 to 6 of about 1,000 reads failed with `too many requests`, and none had before.

**Cause.** That fix gave every unary call a status in place of a reset. Go's client repeats a read after a reset, and not after that status.

**Fix.** Only Put, DeleteRange and Txn get the status.

**Test.** `TestAReadOnAConnectionThatHasSpentItsShareCanBeRepeated`.

# A replica that was fetching its first file issued tokens with no proof

**Status:** fixed. f7ed10af has the bug.

**Found by** a model-run check of the promises under faults. Twenty users logged in at an emptied voter. After its next restart, each of their live tokens cost a hash and a write: about 100 ms, against 2 ms. No lost lease was shown.

**Cause.** The keeper of tokens read the cluster's version from the blank file. It is of a kind with [the other such fault](blank-replica-acts-as-version-1.md), whose fix did not reach it.

**Fix.** The keeper asks for the same version as the write path. Below version 5 the key of proofs is in the file, so a blank replica still has none there.

**Test.** `TestAReplicaThatHasNoFileYetProvesPasswordsInItsTokens`.

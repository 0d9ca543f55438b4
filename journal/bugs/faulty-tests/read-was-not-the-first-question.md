# Three tests took a read for the node's first question

**Status:** fixed.

**Found by** a run of CI, in which `TestALeaderThatWasRevertedWithItsMemoryConfirmsNoRead` hung under the race detector. It hung again once in about 100 runs beside other work.

**Cause.** The test answered question 1, and both stack dumps show a read that waits for question 2. By reading, the node had first asked one of its own, about a vote.

**Fix.** That test and two like it answer the question that the read has asked. Their assertions are unchanged. Nobody else has reviewed the change.

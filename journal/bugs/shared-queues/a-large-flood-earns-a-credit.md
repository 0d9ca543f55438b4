# A large flood slowed other users for its first seconds

**Status:** fixed.

**Found by** the model-run work on [telling a load from a flood](../../decisions/load/a-load-is-no-flood.md#a-flood-that-earned-a-credit).

**How it showed.** Beside 6,000 puts in flight, another user's median write took 72 to 103 ms instead of 4, until the flood's credit had been cut.

**Cause.** A flood grows like a load while its client gets going, and so earned a credit of up to 2,048 writes. That was cut to a quarter only after 2 s, and again after each 2 s more.

**Fix.** [One queue for writes](../../decisions/load/one-queue-for-writes.md) has no credits. A backlog that has stood for 600 ms goes back to the least target in one step.

**Cost.** A load that needs nearly all of the cluster, and drains its backlog by under a sixteenth in 600 ms, is taken for a flood until that backlog grows again.

**Test.** `TestALargeFloodSparesOthersFromItsStart`, which was expected to fail. Its flood rises for 1 s, and it takes the other user's median of the 3 s after that. While a flood rises it still is a load.

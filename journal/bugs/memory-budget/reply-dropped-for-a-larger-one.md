# A write's reply was dropped for a larger one

**Status:** replaced by [jobs](../../decisions/writes/jobs.md).

**Found by** a model-made [comparison of the documents' promises](../../reviews/contradictions.md). It was shown in a unit test only.

**How it showed.** One write's reply took all the room for replies that commit together. The next write was applied, and lost its reply of 128 KiB.

**Cause.** The room went to whoever came first, and left each later reply 64 KiB.

**Fix.** A quarter more is in reserve, under the pool's rule: a reply may take only as much as it leaves. Every reply that fitted before still fits.

**Cost.** Replies to writes can hold a quarter more: 1.25 GiB, or 5/16 of the heap's limit.

**Test.** `TestAWritesReplyIsNotDroppedForAnothersThatCommitsWithIt` failed without the fix. It now fills the room with replies of each size from 512 KiB up.

**Left.** Enough replies of a like size, or of falling sizes, still use up the reserve. `TestAWritesReplyIsNotDroppedInAFloodOfItsLike` is expected to fail.
Any bound has that case while the applier builds replies, since it cannot wait for a client without stopping all others.
Building them later from a pinned view would lift it, and was not tried: a transaction's reads see states between its writes, which no view has.

A model-run test of the fix had 60 writers ask for up to 50 MB back, from voters with heaps of 128, 256 and 512 MiB, and under a leader of 1a11b0e too. The hashes were equal,
and the revision rose by just the writes that were answered or said to be applied. Peak memory was within 8% of that without the reserve, in one run each.

**Closed** from cluster version 4, by [proposing steps](../../decisions/writes/proposing-steps.md). No test named above is expected to fail any more.

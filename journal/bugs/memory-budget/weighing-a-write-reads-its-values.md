# Weighing a write read each value that it would copy

**Status:** fixed.

**Found by** `TestSmallCommandsThatWriteMuchAreAppliedAndReplayedInBoundedMemory`, whose leader usually peaked near 290 MiB, and once reached 516 of its 512.

**A wrong guess.** I looked for what held the memory: a backlog of the flusher, or pinned views. The collector's trace showed that nothing did.
The heap was 50 to 100 MB after most collections. In the worst one, marking took 78 ms on busy cores, and the heap grew from 198 to 421 MB meanwhile.

**Cause.** A put that keeps its value counts for that value's size. To learn the size, the leader read the value into new memory, before the write was admitted or refused, and again at each retry.
That was 7.2 GB of the 8.8 that the leader allocated, from 128 calls at once and outside every budget.

**Fix.** The index already has each key's bytes as its weight, so no value is read.

| 24 runs, three at a time on four cores | Least | Most |
|---|---|---|
| Before | 297 MiB | 430 MiB |
| After | 263 MiB | 280 MiB |

**Test.** `TestWeighingAPutThatKeepsItsValueDoesNotReadThatValue`.

# A transaction that deleted one large range many times stopped all writes

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** 128 deletions of one range of 196,000 keys held other writes for 22 s.

**Cause.** Each deletion walked the keys that the first had left dead. `Expansion`, which weighs a write at each replica on its way, stopped only for live keys, so it had no bound over dead ones.

**Fix.** From cluster version 5, a deletion leaves out whatever parts of its range the transaction has already emptied, but for keys that it has put there since. It needs the version because the walk counts towards where a step ends. `Expansion` gives up after 524,288 visits, and calls the write heavy.

**Failed try.** The first fix passed over a deletion only if an earlier one had removed 1,000 keys of the same range. A model-run test of it sent the transaction when the keys were dead already, and writes stopped for 23 to 58 s. They now stop for 0.2 s.
Going by the length of the walk would not do either: replicas sweep at their own pace, so only the request can decide.

**Tests.** `TestDeletingALargeRangeAgainTakesNoMoreSteps`, `TestDeletingARangeOfDeadKeysAgainTakesNoMoreSteps` and `TestWeighingDeletionsOfDeadKeysIsBounded`.

**What is left.** Many comparisons of one large range still each walk it, while other writes wait. A transaction forgets what it has emptied after 4,096 separate ranges.

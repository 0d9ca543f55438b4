# A transaction that deleted one large range many times stopped all writes

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** 128 deletions of one range of 196,000 keys held other writes for 22 s.

**Cause.** Each deletion walked the keys that the first had left dead. `Expansion`, which weighs a write at each replica on its way, stopped only for live keys, so it had no bound over dead ones.

**Fix.** From cluster version 5, a deletion is passed over if the transaction has emptied its range of 1,000 keys or more, and put none there since. It needs the version because the walk counts towards where a step ends. `Expansion` gives up after 524,288 visits, and calls the write heavy.

**Test.** `TestDeletingALargeRangeAgainTakesNoMoreSteps` took 36 steps against 6 without the fix, and `TestWeighingDeletionsOfDeadKeysIsBounded` 1.6 s against 41 ms.

**What is left.** Many comparisons of one large range still each walk it, while other writes wait.

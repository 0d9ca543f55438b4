# A small machine got whole budgets

**Status:** fixed.

**Found by** a model's reading of what limits the heap. It was not shown on a small machine.

**How it showed.** With 512 MiB of memory and no cgroup, a replica would let its clients hold 384 MiB, which the collector doubles.

**Cause.** Budgets followed a cgroup, `ulimit` and `GOMEMLIMIT`, but not the machine's own memory.

**Fix.** A machine counts as a container of its size: budgets shrink under 2 GiB.

**Test.** `TestBudgetsShrinkOnASmallMachineThatSetsNoLimit` (memory) failed without the fix.

**Cost.** None on a larger machine.

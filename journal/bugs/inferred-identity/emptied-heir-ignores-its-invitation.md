# A voter that came by a replacement stayed out on an empty disk

**Status:** fixed.

**Found by** a model-run test of replacements on real processes.

**How it showed.** Its `--follow` named a stopped read replica, or a lost voter in another spelling. Both other voters called it, with its store ID, and it logged that no cluster had its seeds.

**Cause.** An invitation only added addresses to ask. Most seeds still had to belong to the cluster.

**Fix.** [The one check](emptied-heir-joins-another-store.md) takes a place as an heir for enough, with the store ID, the token or a seed that the cluster once had.

**Cost.** None beyond that check's.

**Tests.** `TestAnEmptiedHeirRejoinsThoughNobodyKnowsTheAddressThatItFollows` (sim) failed without the fix.

# One step held all of a job's puts to the quotas

**Status:** fixed, from cluster version 5.

**Found by** the developer who [timed each step](each-step-walks-its-whole-request.md) of a large transaction.

**How it showed.** With a quota set, one step of 400,000 puts held the applier for 0.8 s, and for 1.9 s on full cores. Reads and keep-alives waited.

**Cause.** The check was a task that could not be divided. It sorted all keys, and looked each up.

**Fix.** A step can end within the check (`state/quotacheck.go`). Its position counts the writes and prefixes that are done. The sums so far are only in the applier's memory, so the file's format is the same.
On the same full cores the median step took 3 ms, and the longest 166 ms.

**Not chosen.** Passing a transaction at once if it would fit even with all its keys new. That does nothing for one that overwrites keys, or is refused.

**Cost.** Such a job has about 100 more steps. A replica that starts or swaps within the check makes up for it in one step. The first step still sorts the transaction's deletions.

**Tests.** `TestAJobIsHeldToAQuotaAlikeWithItsProgressAndWithout`, `TestNoStepRepeatsTheQuotaCheckOfThoseBefore`.

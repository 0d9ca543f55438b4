# A stream with very many leases lost some in a long write

**Status:** replaced by [jobs](../../decisions/writes/jobs.md) and [their steps](../../decisions/writes/proposing-steps.md), from cluster version 4.

**Found by** a model-run test of watches and leases.

**How it showed.** Over 8,000 of 40,000 leases on one stream were lost during a deletion of 6 s.

**Cause.** A stream is not read while 4,096 of its keep-alives have no answer, and forecasts were made every 200 ms. That is about 20,000 renewals a second.

**Fix.** While keep-alives that came 200 ms ago are still not applied, forecasts are made every 5 ms.

**Cost.** The leader looks at its log that often while its applier is late. One stream still renews at most 4,096 leases in the time of a commit.

**Tests.** `TestOnlyTheFirstForecastWaitsForALateApplier` failed without the fix.

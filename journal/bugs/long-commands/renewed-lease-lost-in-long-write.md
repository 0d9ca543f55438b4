# A lease was lost in a long write if its role gained a right

**Status:** replaced by [jobs](../../decisions/writes/jobs.md) and [their steps](../../decisions/writes/proposing-steps.md), from cluster version 4.

**Found by** a model-run test of watches and leases. The documents admitted it.

**How it showed.** During a deletion of 6 s, one holder's role was granted another permission, and another holder logged in for each keep-alive. Both lost their leases.

**Cause.** A grant may replace a wider permission, so the forecast gave no answer past it. A login waited for the applier.

**Fix.** The grant waits outside the log: [only keep-alives enter the log behind a long command](reads-stop-behind-queued-long-writes.md). A login that carries a live token no longer writes.

**Cost.** None of its own.

**Tests.** `TestNoLeaseIsLostToWhatIsSentDuringALongCommand`, which includes such a grant, failed without the fix.

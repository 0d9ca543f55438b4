# One refused call lost every short lease during a long write

**Status:** replaced by [jobs](../../decisions/writes/jobs.md) and [their steps](../../decisions/writes/proposing-steps.md), from cluster version 4.

**Found by** a model-run test of watches and leases.

**How it showed.** During a deletion of 6 s, a client with no credential called `AuthDisable`. No keep-alive was answered until the deletion ended, and all 12 leases were lost.

**Cause.** A write is authorised when it is applied, so the call entered the log. No keep-alive can be forecast past a command that may change everyone's rights.

**Fix.** The call waits outside the log: [only keep-alives enter the log behind a long command](reads-stop-behind-queued-long-writes.md). Judging pending commands' credentials in the forecast was turned down, since it would not help if root made the call.

**Cost.** None of its own.

**Tests.** `TestNoLeaseIsLostToWhatIsSentDuringALongCommand` failed without the fix.

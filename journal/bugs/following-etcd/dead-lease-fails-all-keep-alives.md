# One ended lease cost its client all its others

**Status:** fixed.

**Found by** a model-run test of the migration.

**How it showed.** While the copy stood still, a client gave up 49 live leases.

**Cause.** A batch of keep-alives waited for the deletions of the ended lease, and failed whole.

**Fix.** A batch waits 200 ms, and not again while the copy lacks that revision. The ended lease stays unsettled, and a Go client's other answers pass it.

**Cost.** Other clients get their answers in order, so theirs wait behind it.

**Tests.** `TestAnEndedLeaseHoldsUpNoOtherWhileTheCopyIsBehind` (lab/migrationtest).

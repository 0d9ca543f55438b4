# A read replica that missed a dispute served, and one that missed the verdict did not

**Found by** a model-run test of the fix for [read replicas in a dispute](bug-read-replica-serves-before-its-audit.md), which caused the second half. **The second half is fixed.**

**How it showed.** A read replica with the wrong value was down for a whole dispute, and gave that value once it was back. A right one that was down for the audit after a dispute refused clients until the next, ten minutes later by default.

**Cause.** Nothing lasts of a dispute once it is settled, and only a verdict in a voter's memory cleared a read replica.

**Fix.** A read replica in dispute that has a fit upstream, and gets no verdict in 10 s and twice its time for hashing, sets its disk aside and takes a file.

**Cost.** A read replica that gives up costs a transfer, and leaves a disk in `kept/`. All of them can, if the audit after a dispute is slow to commit, as while the third voter fetches a large file.

**Left.** For the first half, each disk would have to remember the last dispute that it came through, and members would have to pass that on. That is not built.

**Tests.** `TestReadReplicaThatMissedTheAuditAfterADisputeResumes` (lab/scenarios) was an expected failure. It allowed 3 s for resuming, and now waits for it, with the next audit an hour away.
`TestReadReplicaThatWasAwayForADisputeGivesNoWrongAnswer` is expected to fail.

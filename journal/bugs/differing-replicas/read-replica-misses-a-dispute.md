# A read replica that missed a dispute served, and one that missed the verdict did not

**Status:** fixed.

**Found by** a model-run test of the fix for [read replicas in a dispute](read-replica-serves-before-its-audit.md), which caused the second half. **Fixed.**

**How it showed.** A read replica with the wrong value was down for a whole dispute, and gave that value once it was back. A right one that was down for the audit after a dispute refused clients until the next, ten minutes later by default.

**Cause.** Nothing lasted of a dispute once it was settled, and only a verdict in a voter's memory cleared a read replica.

**Fix.** Each disk's identity has the index of the last dispute that it has come through. Members tell each other theirs, and the highest goes down the tree in beats. A read replica that hears a higher one than its own is in dispute,
before it has a route for any read. A file brings its donor's index with it. A read replica in dispute that has a fit upstream, and gets no verdict in 10 s and twice its time for hashing, sets its disk aside and takes a file.

**Also considered.**

| Way | What is against it |
|---|---|
| Mark the dispute in the log | It can be settled before any entry commits |
| Every read replica takes a file after a dispute | Hashing is far cheaper, and most get the verdict |

**Cost.** Eight bytes in each report between members, and a field in the identity. A read replica that gives up costs a transfer, and leaves a disk in `kept/`.
All of them can, if the audit after a dispute is slow to commit, as while the third voter fetches a large file. One that takes a file from an earlier release is checked again when it meets this build.

**Tests.** `TestReadReplicaThatWasAwayForADisputeGivesNoWrongAnswer` and `TestReadReplicaThatMissedTheAuditAfterADisputeResumes` (lab/scenarios) were expected failures.
The second allowed 3 s for resuming, and now waits for it, with the next audit an hour away. `TestVotersPassOnThatThereWasADispute` is new.

A model-run test of the fix found [a gap during a transfer](read-replica-serves-while-it-fetches-after-a-dispute.md). After a settled dispute, no read replica refused clients again through restarts, swaps, the replacement of every voter or a restore.
Three kept their files while the audit waited 33 s for the third voter's file, since an upstream is not fit meanwhile.

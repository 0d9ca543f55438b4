# A read replica with the wrong side's state served again after a dispute

**Status:** fixed.

**Found by** a model-run test of the fix for [audits with no verdict](undecided-audit-goes-on-serving.md).

**How it showed.** Two voters were in dispute, and a read replica had the wrong one's value. Once that voter was removed, the read replica gave linearizable reads of the wrong value for all of the 10 s that it was asked.

**Cause.** A read replica is compared only with a verdict. An operator's choice is none, and the next audit was up to `--corrupt-check-time` away.

**Fix.** The leader audits as soon as a dispute has ended without a verdict. A replica that meets several markers in a row, as after an absence, now keeps the newest for hashing: the others' ballots are for that one.

**Left.** Such a read replica answers until that audit has finished, as any replica does before an audit finds it. If the leader restarts first, the usual interval applies.

**Test.** `TestReadReplicaOfTheWrongSideIsFoundOutOnceADisputeIsSettled` (lab/scenarios). It failed without the fix.

A model-run test of the fix found, by reading, that only a leader that had itself been in dispute audited at once. That and what was left here are [fixed](read-replica-serves-before-its-audit.md).

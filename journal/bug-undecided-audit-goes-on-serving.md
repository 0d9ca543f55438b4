# A replica that differs goes on serving if the audit has no verdict (open)

**Found by** a model-run review of the documents' caveats.

**How it showed.** With one of three voters down and a value changed in another's file, both survivors logged the difference. The wrong one still gave linearizable reads of its value.

**Cause.** Only a verdict stops a replica, and two that differ give none.

**Not fixed.** Nothing tells which of the two is right, so the only sound answer is for both to refuse. Two ways were read through, and neither was built:

| Way | What is against it |
|---|---|
| Treat both files as unsound | That also stops further audits, transfers and backups, which are the ways out |
| Raise the `CORRUPT` alarm | It stops writes, but no read |

A fix needs a gate on clients' calls alone, which outlasts a restart and lifts at the next verdict.

**Test.** `TestReplicaThatDiffersWithoutAVerdictGivesNoWrongAnswer` (lab/scenarios), which is expected to fail.

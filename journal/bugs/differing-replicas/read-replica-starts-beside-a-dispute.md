# A read replica that started beside a voter in dispute served until its audit

**Status:** fixed.

**Found by** [one run of CI](../forked-history/resume-outlasts-its-election.md). **Fixed.**

**How it showed.** One voter was in dispute, and the others went on, as they do among mixed builds. A read replica with that voter's wrong value started under one of the others, and gave the value until it had a verdict.

**Cause.** A read replica took notice of a dispute only if most voters were in it, or once it was settled. It had been down for the audit that opened this one, and the next can be ten minutes away.

**Fix.** Between finding its first route and using it, a read replica with a file asks every member for its beat (`follow/audit.go`). An upgraded voter also tells its tree of a member that it hears in dispute.
Either puts the replica in dispute, until a verdict agrees with its hash or it has a new file.

**Also considered.**

| Way | What is against it |
|---|---|
| Only the tree's news | The third release passes none on. A report takes up to 50 ms and each hop 200 ms, and the failing run had 40 ms |
| Only the question | A read replica may reach nothing but its upstream, and the first dial of a distant member can outlast the limit |
| Ask before the first search, as the third release did beside the second | A replica that starts while it is cut off hears nobody, and serves once the network heals |
| Stop running read replicas on the same news | They take part in that audit already. One wrong voter would stop every right read replica while it hashed |

**Cost.** One small call to each member at a start, all at once. A silent member adds up to 500 ms. A right read replica that starts in a dispute refuses clients until the next audit,
or for 10 s and twice its time for hashing. It then takes a file, and its disk goes to `kept/`.

**Left.** State that goes wrong before its checksums are computed looks sound in its own file. Only another replica's can show the change, so it is served until an audit.
The same holds for a read replica that neither reaches the member in dispute nor hangs below an upgraded voter that does: nothing that it hears names the dispute.

**Tests.** `TestReadReplicaThatStartsWhileAVoterIsInDisputeWaitsForItsAudit` (lab/scenarios) has a case for each source of the news. It restarts the voters, so that no verdict can win the race, and both cases failed without the fix.
With it, they and `TestReadReplicaThatDiffersWithAVoterAmongMixedBuildsGivesNoWrongAnswer`, now an ordinary test, passed 6 runs of 6. `TestReplicaThatDiffersGivesNoWrongAnswerBeforeAnAudit` is expected to fail.

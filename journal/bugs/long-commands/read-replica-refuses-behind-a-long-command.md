# A read replica refused reads while its upstream applied a long command

**Status:** replaced by [jobs](../../decisions/writes/jobs.md) and [their steps](../../decisions/writes/proposing-steps.md), from cluster version 4.

**Found by** a model-run reading of the documents, which listed it as a caveat.

**How it showed.** Two hops down, no linearizable read was answered for 1.9 s, which was how long the read replica above took over the command.

**Cause.** Once a voter has published the command, the read index covers it. A read replica's only helper is its upstream, which answered from its own file or not at all.
The same held one hop down, under a voter that was slower than the first to finish.

**Fix.** A replica that is inside a long command, and lacks the index of a read replica's call, passes the call to its own helpers (`read/relay.go`). The call keeps its index, so no answer can be stale.
A member's call is never passed on, since members ask each other. A scan stays with the replica that has its pin, so it outlasts a compaction.

**Options that lost.** Asking the voters directly needs a way to them, and puts the whole tree's reads on their connections. Holding the read index back until read replicas have finished would let the slowest delay every write.

**Cost.** During a long command, a read passes through each replica above that has yet to finish it. The voters carry those reads.

**Tests.** `TestReadReplicaTwoHopsDownAnswersDuringALongCommand` failed without the fix. `TestReadsPassedUpDuringALongCommandAreCurrentAndOutlastIt` checks the answers, and failed on a build that forgot a scan's pin.

A model-run test of the fix checked reads and scans two hops down under pauses, long commands and compaction, with replicas of the second release too. None was stale or mixed, but [a scan could end](../slow-or-silent-peers/relayed-scan-ends-when-a-peer-halts.md).

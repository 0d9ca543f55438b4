# A wrong read replica served during an upgrade if a voter differed too

**Status:** fixed.

**Found by** a model-run test of the fix for [mixed builds](mixed-builds-differ-and-serve.md). **Fixed.**

**How it showed.** An upgraded voter and a read replica had the same wrong value. The voter refused clients, and the read replica gave the value.

**Cause.** A read replica compares only with a verdict. Mixed builds reach none while a voter differs, and an upstream of an earlier release passes on nothing else.

**Fix.** An upgraded voter offers the hash that most voters have, as that of no build, so a read replica that differs from it is in dispute and keeps its disk. Below the third cluster version, a read replica that has
no verdict from its upstream asks a member at random each time that it compares (`follow/audit.go`). At its start it asks all of them for disputes, and [is checked](read-replica-misses-a-dispute.md) if there is one.

**Cost.** Until an upgrade is finished, a silent member adds up to 500 ms to a read replica's start. One that hashes faster than the voters makes up to four small calls a second until they have finished.

**Left.** If no hash has most of the voters, a running read replica under a voter of an earlier release serves as that voter does.

**Tests.** `TestReadReplicaThatDiffersWithAVoterAmongMixedBuildsGivesNoWrongAnswer` (lab/scenarios) was an expected failure. `TestRunningReadReplicasAreAuditedThoughAVoterDiffersAmongMixedBuilds` is new.

A model-run test of the fix upgraded sound clusters from both releases under load, with a chain of four read replicas, a paused voter, swaps and an audit each second. Nobody was in dispute or gave up a file, and a 5 s lease lasted.
A read replica that started beside the paused voter took about 0.54 s to serve, against 0.04 s, and refused keep-alives meanwhile.
In eight more such starts it took 0.54 or 1.04 s, refused each read within 230 ms, and kept a 2 s lease that only it renewed. While one upgraded voter was in dispute, a right read replica
that started on this build refused clients for 12 s, and then took a file. Both costs stay: without the question, a wrong read replica serves.

# A change of members stopped reads for the rest of a long write

**Status:** replaced by [jobs](../../decisions/writes/jobs.md) and [their steps](../../decisions/writes/proposing-steps.md), from cluster version 4.

**Found by** a model-run test of client histories.

**How it showed.** Adding a learner during a write of 7 s stopped reads everywhere for about 6 s.

**Cause.** The leader lifts the barrier when it proposes a change, since raft holds no election until a change is applied.

**Fix.** The change waits outside the log: [only keep-alives enter the log behind a long command](reads-stop-behind-queued-long-writes.md). The lift stays, for a change that gets in behind a command that nobody foresaw. A change's time limit now counts from the end of the long command, as a write's does.

**Cost.** A change queues with writes, and like them is refused after 3 s of overload. In the same case reads now stop for 0.33 s.

**Tests.** `TestReadsGoOnWhateverComesWithALongCommand` failed without the fix. `TestLeaderDiesInsideALongCommandWithAChangeOfMembersBehindIt` could no longer put its change behind the command. `TestOnlyAChangeOfMembersLiftsTheBarrierWithoutTheLeader` and `TestLeaderDiesInsideALongCommandWhileAChangeOfMembersWaits` replace it.

# Reads stopped for a whole long command if the leader changed

**Status:** replaced by [jobs](../../decisions/writes/jobs.md) and [their steps](../../decisions/writes/proposing-steps.md), from cluster version 4.

**Found by** earlier model-run work on long commands. The documents admitted it.

**How it showed.** After `MoveLeader` in a write of 2.4 s, no replica answered a read for 2.4 s.

**Cause.** A new leader could not know whether some member had published the command, so its read index had to cover it.

**Fix.** From cluster version 3 a member that has finished a long command first has the leader append a marker, and waits for its commit. Every later leader has that marker. One that is elected without it knows that nobody has published the command, and holds reads before it.

The marker is an empty entry, not a new kind of command: raft drops other proposals once 256 MB are unapplied, and the command would then wait for good. The barrier is lifted only after the marker is committed, so reads do not wait for that sync. Asking every member was turned down, since a dead leader cannot answer.

A first version took every entry from before a start for a marker, so a leader that had restarted held no reads. It now looks. The check that a leader shares a follower's history had to learn that a read index can be below the leader's term.

**Cost.** A long command takes one commit more, and needs a majority to be published. In the same test reads now stop for 0.3 s.

**Tests.** `TestReadsGoOnWhateverComesWithALongCommand` failed without the fix. `TestNewLeaderHoldsReadsBackOnlyIfNobodyCanHavePublished`, `TestLongCommandIsPublishedOnlyOnceItsMarkerIsCommitted` and `TestLeaderDiesInsideALongCommandWhileAChangeOfMembersWaits` cover the rest.

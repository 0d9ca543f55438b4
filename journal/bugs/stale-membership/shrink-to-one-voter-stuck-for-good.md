# A crash while two voters became one stopped the store for good

**Status:** fixed.

**Found by** a model-run test of membership.

**How it showed.** The leader of two removed the follower, and crashed just after the commit. Both restarted on intact disks, and served nothing.

**Cause.** The leader had not saved the commit index, so it needed the other's vote. The other knew of its removal and never stood, and its longer log made it refuse the vote.
Raft learns of a commit only from a leader.

**Fix.** Members report their commit index with its term. One with no leader takes it from any peer, if its own log matches and a change of members lies in between.
It is shown to raft as an empty append, at the peer's term, so that no leader from before the commit is followed afterwards.
Each member syncs its commit index when it applies a change. A removed member no longer exits after a second, but when a peer that has synced the removal says so.

**Also considered.** Passing on every commit: the append makes a candidate a follower, which would slow ordinary elections. Doing it in the vetting: both pass that at once.

**Cost.** 24 bytes in each report, and at most one more sync for each change. A removed member that reaches nobody keeps running. Both members need this build.

**Tests.** `TestAMemberWithNoLeaderLearnsOfACommittedChangeFromAnyPeer`, `TestARemovedMemberStaysAndReportsItsRemoval`, `TestAMemberIsToldOfItsRemovalOnlyOnceThatIsSaved` (raftnode).

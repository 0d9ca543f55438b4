# Removing the leader of two during a short cut stopped the store for good

**Status:** fixed.

**Found by** a model-run test of membership.

**How it showed.** The link failed for 5 s just after the follower had acknowledged the leader's removal. The command succeeded, and the leader exited.
Nothing was served again, even once it had been restarted.

**Cause.** The follower never heard of the commit, so it needed the vote of the removed member, which refused it for its shorter log.

**Fix.** The leader [hands over first](leader-removes-itself-then-crash.md), and a removed member [stays to pass on the commit](shrink-to-one-voter-stuck-for-good.md).
The second is still needed: a voter can be elected with its own removal in its log. Those two entries have the costs.

**Tests.** `TestALeaderLeavesItsOwnRemovalToItsSuccessor`, `TestAMemberWithNoLeaderLearnsOfACommittedChangeFromAnyPeer` (raftnode).

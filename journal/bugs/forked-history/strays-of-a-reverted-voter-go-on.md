# Members that a reverted voter was given went on for good, if they missed its giving way

**Status:** replaced by [epochs](../../decisions/membership/epochs.md).

**Found by** a model-run test of [the fix that tells them](reverted-first-voter-goes-on-beside-its-peers.md). **Fixed from the moment when the voter reaches them again.**

**How it showed.** A first voter was reverted to when it was alone, and was given two members. Its old peers exposed it while those two were out of reach, or while the old peers had no leader.
The two kept answering with an overwritten value after every link had healed. In the second case the voter's empty disk also joined them, and not its old peers.

**Cause.** Only the reverted disk knew both groups. It told the new members once, and was then set aside.

**Fix.** Before it stops, the voter notes its other members in its identity, as strays (`raftnode/strays.go`). The disk that takes its place in the same cluster takes the note over.
Each second it reads the members linearizably, forgets the strays that are listed, and tells the others to stop. The call names the cluster and the stray's ID, so nobody else at that address hears it.
The first telling goes through the same note. While a stray is noted, the empty disk prefers answers that list somebody whom the reverted disk did not, as the peer that exposed it is such a member.

**Not chosen.**
- Noting strays on the verdict "replaced" too. That was built and taken out again. The verdict proves no rollback: a member of the false history can give it to a sound voter, which would then stop its sound peers.
- Never joining the strays. A peer that was itself removed can expose a disk, which would then wait for good.

**Cost.** A field in the identity. A noted member that is gone, with nobody at its address, is dialled once a second for as long as that disk lives, and is named in the log once a run.

**Left.** Strays that stay out of reach [cannot be told from a sound majority](reverted-first-voter-goes-on-beside-its-peers.md). By reading, they also go on if the old peers have replaced or removed the voter, since those give a verdict and no evidence,
if no old peer answers the empty disk before the strays admit it, or if the healed disk is lost before it has told them.

**Tests.** `TestVotersThatMissedARevertedOnesGivingWayStopOnceInReach` failed without the fix. `TestVotersThatARevertedOneWasGivenStopOnceItsPeersHaveALeader` failed with only the preference taken out.

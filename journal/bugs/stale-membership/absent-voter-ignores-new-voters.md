# A voter that missed changes of members could not use the new voters

**Status:** fixed.

**Found by** a model-run test of the core, from reading the disks' vetting.

**How it showed.** One of three voters was down while two more were added. All were killed, and it returned with the two new ones. The three had intact disks, and
elected nobody. With the two founders removed instead, it never rejoined a healthy cluster, and its log advised `swapline accept`. The second release passes both.
It fails a third case too: five voters shrink to three while one is down, another moves, and the last fails.

**Cause.** Since [only voters vouch for a disk](../forked-history/learner-passes-for-a-voter.md), passes count by the newest known membership. A disk asked only the members
that it knew for a newer one, at the addresses that it knew. New or moved voters linked to it and passed it, but were never asked.

**Fix.** It also asks the peers that have passed it, and takes a newer membership from one that lists it (`join/vetting.go`).

**Cost.** One call to each such peer every 0.5 s, while it lacks a majority.

**Test.** `TestVoterThatMissedAGrowthResumesWithTheNewVotersAlone`, `TestVoterRejoinsAfterAllThatItKnewHaveLeft` and
`TestVoterThatMissedAShrinkResumesWithOneThatHasMoved` (lab/scenarios). Each fails without the fix.

A model-run test of the fix reverted such a voter to before the changes. New voters that had heard from it exposed it, and a learner did not vouch for it. Two voters that had joined and been removed
without ever hearing from it did vouch, and the three served an old state until a present voter returned. The second release does the same: it is the known issue of a revert that no reachable peer saw.

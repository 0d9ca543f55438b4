# A reverted first voter's history went on although its peers had returned

**Status:** open in part. What remains is a [known issue](../../../docs/known-issues.md).

**Found by** model-run tests of the fixes for [a reverted first voter](reverted-first-voter-outgrows-its-peers.md), as two unit tests. A third way showed on separate processes while they were being fixed.

| How it showed | Cause |
|---|---|
| It was given new members, and restarted twelve times. An old peer's counter was then believed | The note had dropped the run that passed that counter |
| It took 200 writes on the second release, and was upgraded. It went on answering with an overwritten value | No run was noted, and its file had passed the index at which the peers joined, so they looked removed |
| It was given two members, and was exposed. Those two were not told, and had a majority of their own | Only the reverted voter knew both groups |

**Fix.**

1. The high half of a boot is an era, which a run takes from the one before until the disk is alone. Old runs of one era are merged rather than dropped, and a counter among them must have been told in that era (`join/witness.go`).
2. A sole voter does not at once call a peer removed that lists it among three or more voters. It asks the peer for a linearizable read of the members (`raftnode/forks.go`). Such a read covers every removal,
   so a peer that is still listed proves a second history. The voter then gives way, and keeps its files. After ten election timeouts with no proof, the peer is told that it was removed.
3. A voter that is exposed by a peer that it does not list asks for the same read. It tells each of its own members that the answer lacks to set its disk aside, and keep it.

**Wrong guesses.** Both were dropped by reading. Letting a voter that has other voters give way to such a read: a reverted voter with new members can give one too, and would stop the sound cluster.
Letting a healed voter stop any group that invites it: a reverted voter that was replaced would stop its successors.

**Cost.** Two calls in the protocol, and a field in the greeting and in the note. A member that an earlier release removed while it was down can wait ten election timeouts to hear of it, if a single voter is left.
A voter that is exposed by an unlisted peer with no leader waits as long before it heals.

**Left.** Step 2 needs the old peers to have a leader. Step 2 does not help a voter that has new voters. A disk that has been alone and grown again six times since the revert still forgets the run.
`TestVotersThatMissARevertedOnesGivingWayDoNotGoOn` and `TestACounterThatADiskPassedBeforeItsUpgradeIsNotBelieved` are expected to fail. No rule about counters can pass the second: a sound disk whose peer last heard it before the upgrade has the same inputs.

**Tests.** `TestACounterFromBeforeManyRunsWithOtherPeersIsNotBelieved` (join), `TestFirstVoterThatOutgrewItsPeersOnAnEarlierReleaseGivesWay` and `TestVotersThatARevertedOneWasGivenStopWithIt` each failed without the fix.

**A model-run test of the fix** found that step 2 let [removed voters depose a sound one](removed-voters-depose-the-last-one.md). In 150 random histories of 60 runs each, merged runs cast no doubt on a sound disk. The scenarios pass under TLS too.

**No fix can pass those two tests.** In the first, the two added voters hear nobody from the moment when the reverted one meets its old peers. Take a sound store that grew from one voter to three, and whose first is then cut off.
Its other two have the same disks and get the same messages, and as a majority they are promised to serve. Nor could the growth be refused: a reverted disk that hears no peer is, byte for byte, one that never grew.
They are [told once they are back in reach](strays-of-a-reverted-voter-go-on.md).

In the second, the check is given a counter that the disk passed in a run which nobody noted, and a boot that it has never recorded. A sound disk gets just that from a peer which last heard it on the earlier release.
To doubt both would set aside sound disks in a plain upgrade. Only step 2 tells them apart, and that now needs [a log that goes back far enough](removed-voters-depose-the-last-one.md).

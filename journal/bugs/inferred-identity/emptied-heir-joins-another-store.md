# A voter that came by a replacement joined another store after losing its disk

**Status:** open in part. What remains is a [known issue](../../../docs/known-issues.md#a-voter-on-a-new-machine-serves-another-cluster-while-its-own-is-down).

**Found by** a model-run test of replacements on real processes.

**How it showed.** The address in its `--follow` had passed to another store, or to a trial restore. It answered linearizable reads from that one, and sent writes there.

**Cause.** An heir has a read replica's settings. Its empty disk went by the seeds alone, and never reached the check of `join/belonging.go`. A replacement frees exactly those addresses. With `--region` it did reach the check, but followed the first cluster that answered.

**Fix.** The seeds are now one kind of evidence in that check, below a place as an heir and below a quarantined disk. An empty disk listens for its cluster's call before it follows any. Tokens that differ rule a cluster out, unless a store ID is set. A call that nothing in the settings bears out decides nothing, but makes the replica wait if the seeds lead elsewhere.

**Not chosen.** Opening every empty disk as a member first, as `--region` does, would ask a counter and lasting inodes of each read replica, and close its ports once. Read replicas of older releases answer no survey either.

**Cost.** An empty read replica starts up to 2 s later, or 0.5 s on loopback, unless it is partial or has an archive.

**Tests.** `TestAnEmptiedHeirRejoinsThoughAnotherClusterHasTheAddressThatItFollows` and `TestAnEmptyReadReplicaFollowsNoStoreWithAnotherToken` (sim) failed without the fix.

**A model-run test of the fix** started the heir 6 s before the other voters, beside a trial restore. It followed the trial for good, even with a quarantined disk that named its own cluster.

**Second fix.** A disk that was a member's follows another cluster only if that has most of its voters' places, or of a registered region's. A trial's lineage proves nothing, since it lists the cluster that it was copied from.
An empty disk has no such evidence, so the leader keeps calling an absent heir across clusters, and the heir then quarantines the other cluster's disk and returns. Only a leader calls: a lone member may be left over from before a restore.
`TestAnHeirThatStartsBeforeItsPeersDoesNotStayWithATrialRestore` (sim) failed both ways without that. Any voter with `--region` could stray in the same way, and is called too: `TestAVoterWithARegionDoesNotStayWithATrialRestore` failed without it.

**Left.** While its own cluster has no leader or is out of reach, an heir on an empty disk answers from the cluster that its settings describe. Its disk, settings and messages are then those of a new read replica of that cluster.

**A model-run test of the second fix** restored a lost cluster elsewhere, and pointed an emptied old voter at it. Two other old voters then booted, and their leader called it back: its reads went from the new data to the old. The second fix had caused that.

**Third fix.** A real restore looks like a trial, so the replica no longer chooses. It keeps its disk, and refuses clients while such a leader calls and for 10 s more. An empty one waits if its seeds lead to one cluster, and another that never had any of them calls.
An heir that has strayed must now be emptied again by an operator. `TestAnOldLeaderTakesNoReplicaFromARestoredCluster` (sim) failed without this, and the two tests above now require the stop.

**Fourth fix.** "Its inputs are a read replica's" had overlooked the machine. A voter keeps counters off its volume, and those outlast its disk. So a member with `--follow` now keeps a note beside them: its cluster, the members, the regions and its `--follow` (`join/votenote.go`).
An empty disk with such a note follows another cluster only if that has most of the voters' places, or is the promoted standby. Otherwise it waits, and joins its own by itself when that returns. A change of `--follow` voids the note, and a replica that has become a read replica deletes it.

The first try counted only today's voters, as for a quarantined disk. The simulator's `restore-beside-heirs` then left emptied heirs waiting, since that restores on the first voters. So a place also counts if an earlier holder has it.

`TestAnEmptiedHeirAnswersFromNoTrialRestoreWhileItsClusterIsDown` and `TestAnEmptiedVoterWithARegionAnswersFromNoTrialRestore` (sim) failed without the fix. The two tests of a voter that has strayed now lose the counters too, or it would not stray.

**Still left.** A voter that loses its whole machine has no note, and `TestAnHeirOnANewMachineAnswersFromNoTrialRestoreWhileItsClusterIsDown` is expected to fail. A trial restore under the names and addresses of most former voters looks like a real one.
**Cost.** After a restore onto other machines behind the same `--follow`, an emptied former voter waits until its note is deleted.

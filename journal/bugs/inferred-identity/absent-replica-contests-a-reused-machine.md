# A replica that missed a removal stopped the store that had reused the machine

**Status:** open in part. What remains is a [known issue](../../../docs/known-issues.md#a-replica-that-missed-a-removal-stops-another-store).

**Found by** a model-run test that looked for histories in which the second release goes on and this build does not. **One case is open.**

**How it showed.** One of five voters was stopped. Another was removed and wiped, and founded a second store under its own name and address, with the default token. The stopped voter returned and
rejoined, and every member of the second store refused clients until it was restarted. Its log advised moving its data directories away. The second release passes, and so does this build
if the voter is up during the removal. A read replica that was paused while two of three voters were so reused interrupted the second store too.
A voter that was killed just after the removal, and so had it only in its log, stopped that store as well.

**Cause.** The fix for [founders that were all wiped](wiped-founders-found-again.md) has a replica contest an empty cluster in the place of one of its members. It went by the membership on its own disk,
which it dials from the moment it starts.

**Fix.** Before its first contest of a cluster, a member waits until it has applied the changes of members in its own log. It then asks the members that it knows, and those in `--initial-cluster`, and goes by the newest membership. A read replica does so in each round, and asks its `--follow` URLs too.

**Cost.** A first contest comes up to 0.5 s later if one of those is silent, and about as much again if the log has such a change. Later ones do not wait, since a contested cluster that opens again listens only briefly.

**Left.** A replica that returns while no peer with the later membership answers. Its disk then says just what a survivor's does. To wait for a peer would let wiped founders
answer from an empty store beside the last copy of the data, which is worse. `TestVoterThatMissedARemovalAndReturnsAloneStopsNoStoreOnThatMachine` is expected to fail.

**Tests.** `TestVoterThatMissedARemovalStopsNoStoreOnThatMachine`, `TestVoterThatIsKilledAfterARemovalStopsNoStoreOnThatMachine` and `TestReadReplicaThatMissedARemovalStopsNoStoreOnThatMachine` (lab/scenarios) fail without the fix.

A model-run test of the fix wiped all founders beside a read replica with a silent `--follow` URL, which each of its rounds now waits for. They founded nothing in 24 of 24 runs.

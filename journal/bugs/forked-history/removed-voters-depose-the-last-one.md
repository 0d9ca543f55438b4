# Removed voters that were reverted together deposed the last one

**Status:** replaced by [epochs](../../decisions/membership/epochs.md).

**Found by** a model-run test of [the fix for a reverted first voter](reverted-first-voter-goes-on-beside-its-peers.md), which caused it. No release has it.

**How it showed.** Five voters shrank to one, which took a write and restarted. Three of the removed disks were reverted to before the removals, and started.
They elected a leader, and the sound voter gave way to them. It then answered with the value from before its write. The build before that fix told them that they were removed.

**Cause.** A sole voter took a linearizable read that lists a peer for proof that the peer was never removed. A reverted majority can give such a read too. The voter remembered whom it had removed only until it restarted.

**First fix,** since replaced. The identity kept the IDs of the last 256 former members. A voter asks no proof of a peer that it has listed, or that was a founder with it. One that was reverted to when it was alone has never listed its later peers.

**A wrong first try.** With removals in quick succession the test passed, as the log's note still had the removed peers' counters. It drops them when another is next saved.

An earlier release keeps no such list, so members that it had both added and removed could still do this.

**Fix.** The burden of proof is reversed, and the list is gone. A peer's greeting names an index at which it was a member, so its removal would come later in the voter's log.
The voter asks for the read only if its log goes back to that index and has no removal or replacement of the peer (`NeverRemoved` in `join/vetting.go`). Otherwise the peer is told that it was removed, as in every release.

**Not chosen.** Filling the list from the log at the upgrade misses every removal that has been trimmed. Comparing the ages of the identity files trusts clocks, and a copy in place changes them.

**Cost.** A sole voter reads its log once for each run of such a peer. A reverted voter that outgrows its peers on an earlier release, and also trims its log past their joining, no longer gives way.
By default that takes 64 MiB of log, nearly all of it written since the revert. A sound store that has shrunk will nearly always have trimmed as much, and the two disks then look alike.

**Tests.** `TestRemovedVotersThatAreRevertedTogetherStayOut` (lab/scenarios) failed without the first fix. `TestVotersRemovedBeforeAnUpgradeAndRevertedTogetherStayOut` failed with only that, in 2 of 2 runs with the whole log and 2 of 2 with a trimmed one.

A second, model-run check read the first fix, and saw its test fail without it.

A model-run test of the fix found that the log of that last case was whole again after the upgrade's restart. It is now trimmed afterwards, and passes. `TestFirstVoterThatOutgrewItsPeersAndTrimmedItsLogGivesWay` shows the cost, and is expected to fail.
The trade stands: the old bug took saved writes from a sound voter, and the one that is back needs a revert under an earlier release, which has it too.

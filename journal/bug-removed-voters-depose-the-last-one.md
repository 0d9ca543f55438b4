# Removed voters that were reverted together deposed the last one

**Found by** a model-run test of [the fix for a reverted first voter](bug-reverted-first-voter-goes-on-beside-its-peers.md), which caused it. No release has it.

**How it showed.** Five voters shrank to one, which took a write and restarted. Three of the removed disks were reverted to before the removals, and started.
They elected a leader, and the sound voter gave way to them. It then answered with the value from before its write. The build before that fix told them that they were removed.

**Cause.** A sole voter took a linearizable read that lists a peer for proof that the peer was never removed. A reverted majority can give such a read too. The voter remembered whom it had removed only until it restarted.

**Fix.** The identity keeps the IDs of the last 256 former members. A voter asks no proof of a peer that it has listed, or that was a founder with it. One that was reverted to when it was alone has never listed its later peers.

**A wrong first try.** With removals in quick succession the test passed, as the log's note still had the removed peers' counters. It drops them when another is next saved.

**Cost.** One more field in the identity.

**Left.** An earlier release keeps no such list. So members that it both added and removed can still do this, and `TestVotersRemovedBeforeAnUpgradeAndRevertedTogetherStayOut` is expected to fail.
That disk looks like one that was reverted and outgrew its peers on an earlier release. Dropping the proof would bring that bug back, which takes one reverted disk where this takes two or more, and which also tells the sound voters that they were removed.

**Test.** `TestRemovedVotersThatAreRevertedTogetherStayOut` (lab/scenarios) failed without the fix.

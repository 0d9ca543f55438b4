# A read replica that was still applying lost writes passed the comparison of terms

**Status:** fixed.

**Found by** a model-run test of [the fix for that comparison](read-replica-slips-past-the-comparison-of-terms.md).

**How it showed.** A read replica was paused inside a long write. Its sole voter was reverted to just before that write, and went on in a new term.
The replica was accepted, finished the write, and gave its key to linearizable reads, in 3 of 3 runs. The voter had no such key.

**Cause.** The upstream compared the last entry in the replica's file, but fed it from the last that it had received. Nobody compared those between.
By reading, there was a second way: the old feed goes on during a search, and what the new one repeated was dropped by its index alone.

**Fix.** A search offers the last entry received. A feed that repeats an index in another term is left, and the next search has that entry judged.

**A first try cost leases.** A voter that restarts just after a long write replays it, and so is behind the replica in a new term. It then passed on nothing: the first renewal through the replica came 4.3 and 5.0 s after its start.
So a member now also vouches for an entry that its log has as committed. That renewal then came after 0.8 and 1.2 s, and one at the voter itself after 0.8 s.

**Cost.** One look at the log for each search, and for each entry that a feed repeats.

**Tests.** `TestReadReplicaThatIsStillApplyingALostWriteDoesNotAnswerFromIt` (lab/scenarios), `TestASearchOffersTheLastEntryReceived` and `TestAFeedThatRepeatsAnIndexInAnotherTermIsLeft` (cluster/follow) failed without the fix. The first did in 6 of 6 runs alone, and in 1 of 3 beside other load.
`TestAVoterVouchesForCommittedEntriesThatItHasYetToApply` checks which entries a member vouches for. No test holds the time of that renewal.

A model-run test of the fix ran six chained read replicas under long writes, once through an upgrade from the second release: 41 faults, 37 swaps and 78,219 reads. None was stale, and no replica set its disk aside.

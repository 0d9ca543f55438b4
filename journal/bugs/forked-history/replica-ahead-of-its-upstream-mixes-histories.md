# A read replica that was ahead of its upstream could be fed another history

**Status:** fixed.

**Found by** a model's reading of [the fix for a paused read replica](paused-read-replica-answers-after-a-rollback.md). It was shown on a feed's server in a unit test, and not on separate processes.

**How it showed.** A replica at index 20 attached to an upstream at 9, both in term 2. The upstream then applied entries 10 to 30 of term 4, as after a rollback that it had no part of. It sent the replica those from 21 on.

**Cause.** Histories were compared only when the feed opened. An upstream that is behind can then tell only that the other's term is its leader's.

**Fix.** The upstream keeps the last entry of a replica that was ahead. Until it has applied that index, it compares again before each beat and each batch of entries, and ends the feed if they have forked.
The replica's next search then has the voters judge its file.

**Cost.** One comparison in each beat, while a downstream is ahead.

**Test.** `TestAReplicaThatAttachedFromAheadGetsOnlyItsOwnHistory` (cluster/follow) failed without the fix.

**Left,** by reading only. A read index that equals the replica's own, to the entry, could arrive before it notices that its feed has ended.
So could one just after a change of upstream, before the new feed has repeated the entries that the old one delivered during the search.

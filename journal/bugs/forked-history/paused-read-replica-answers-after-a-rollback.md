# A read replica that was paused through a rollback gave lost writes

**Status:** fixed.

**Found by** a model's reading of [the fix for a quick rollback](read-replica-answers-just-after-a-rollback.md), and then shown on real processes.

**How it showed.** A read replica was paused while its sole voter was reverted and took new writes. On waking it gave a lost write to linearizable reads, in two ways, in 12 and in 8 of 12 runs.
In one it had no feed, and the voter stood at exactly its index. In the other, lost writes waited in its feed's socket, and took its file past the voter's index just after it had asked for that.

**Cause.** Histories are compared when a replica asks for a feed. What that showed was then believed of any process at the same address with the same ID, until the feed's end was noticed or the next search was over.

**Fix.** Each replica draws a number at its start, and gives it in its beats. A read replica names that run when it asks for a read index, also of the voter two hops up, and any other run refuses.
A disk is only reverted between two runs. A read replica that sets its disk aside begins a new run too, so the rule holds down the tree.

**A first try cost reads.** A replica with a full disk does not read its feed to the end, so it missed a quick restart of its upstream and was refused from then on, in 3 of 3 runs.
It already asked for beats meanwhile, and now leaves the feed when one is from another run. `TestReadReplicaWhoseLogHasNoRoomAnswersAfterItsUpstreamRestarts` (lab/crashtest) holds that.

**Not chosen,** both by reading. Requiring the route's term would refuse reads after every election, at a replica whose beats wait behind a backlog. Comparing the last entry received misses those in the socket.

**Cost.** Eight bytes in each request for a read index, and two optional fields in a beat. Earlier releases ignore them, and an upstream of one checks nothing.
If a stand-in restarts between two searches, reads through it are refused until the next search, which is up to 10 s away for a replica that waits its turn for a file.

**Tests.** `TestReadReplicaWithNoFeedGivesNoWrongAnswerWhenARollbackReachesItsIndex` and `TestReadReplicaGivesNoWrongAnswerFromAFeedThatItReadsAfterARollback` (lab/scenarios) failed without the fix.

An upstream that keeps running can go on into the new history too, if it had none of the lost writes. That [has a fix of its own](replica-ahead-of-its-upstream-mixes-histories.md).

**A model-run test of the fix** checked a record of 312,000 requests to five voters and three read replicas, through kills, pauses, cuts and swaps, and found no fault. It had no rollback of all voters.

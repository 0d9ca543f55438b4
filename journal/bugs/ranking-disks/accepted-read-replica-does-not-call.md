# An accepted read replica did not always stop a founding without its writes

**Status:** fixed.

**Found by** a model-run test of [the fix that has it call the founders](accept-ignores-a-read-replica-that-is-ahead.md).

**How it showed.** A sole voter's older disk and its read replica were accepted, and the read replica was started first. The voter founded without hearing of it within six starts, in each of three runs.

**Cause.** An accepted disk with data answers a search with its old members and no leader. If most founders do, the read replica takes that for an election, and it called only while it found no trace of its cluster.

**Fix.** One that stands where it was accepted calls whenever it is not current. It was then heard at 60 of 60 starts.

**A second way.** After a rollback, founders whose term was the later took the read replica's entries for replaced, and founded without its acknowledged writes, even at revision 5 against 33.
Where the terms show such a fork, they now found nothing, as with two founders' disks, and say that either choice drops one side. If the read replica has both the later term and the higher index, it only looks ahead: they wait too, with the usual message.

**Cost.** An accepted read replica asks the voters for their standing up to eight times a second until it follows.

**Tests.** `TestAcceptedReadReplicaCallsFoundersWhoAllHaveData` (lab/scenarios) and `TestAClaimFromTheOtherSideOfARollbackIsNotTakenForMet` (cluster/join) failed without their fixes.

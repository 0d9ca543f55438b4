# Reverted voters of an old primary served beside the new one

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** After a planned switch or a forced promotion, all three machines of the old primary were reverted, with their counters, to before the registration.
With every link up, they were ready for good, and answered linearizable reads without the new primary's writes.

**Cause.** Only [a sole voter](../ranking-disks/reverted-voter-forgets-its-standby.md) asked the replicas in its `follow`. One of several was left to heal from its fellows, which here knew no more.

**Fix.** Every voter with no standby asks (`region/forgotten.go`). If its own cluster has a later record and has gone on without it, it takes itself for removed.
It yields to a forced promotion if most voters know no more than it does, or have yielded, and none that answers knows more. So one reverted voter still yields to no standby that the others have unregistered.
A primary's voters now give their URL to the standby after a planned switch too, so reverted voters that started out of reach ask back.

**Cost.** Any voter with a `region` and no standby starts up to 1 s later if a replica in its `follow` is silent.

**Limits.** Reverted voters serve while they are out of reach. A new primary on f7ed10af gives no URL, so they hear of it only as they start.

**Test.** `TestVotersThatAreAllRevertedToBeforeTheirStandbyGiveWayToIt` (lab/sim). All six cases failed without the fix.

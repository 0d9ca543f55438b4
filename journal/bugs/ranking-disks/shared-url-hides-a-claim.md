# A read replica's claim hid that of another with its URL

**Status:** fixed.

**Found by** a model-run reading of the code, and confirmed on processes.

**How it showed.** After a lost majority, a read replica with a later write called the accepted voters. Then an older one called, which advertised the same peer URL. The voters went on without the write.

**Cause.** A founder kept only the last claim for each URL, and all read replicas that are left with the default have the same one.

**Fix.** A call does not replace a claim that has more. The exception is a replica of the same name whose disk is empty or of another cluster, as after an operator has changed it.

**Left.** Disks list one read replica for each URL. So the second is [unknown](../../../docs/known-issues.md) if it is silent.

**Cost.** If a read replica's volume is reverted while the voters wait, they must be restarted to forget its claim.

**Test.** `TestAReadReplicaHidesNoOtherThatAdvertisesItsURL` failed without the fix.

The first fix still let the answer of a listed replica replace a longer claim. That claim is now kept beside it, which `TestAnAnswerHidesNoLongerClaimOfAnotherReplicaAtItsURL` shows.

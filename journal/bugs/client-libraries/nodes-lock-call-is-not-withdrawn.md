# A Lock call from Node whose write timed out held the lock

**Status:** fixed.

**Found by** a model-run test of earlier fixes to locks.

**How it showed.** A follower was cut off just after it had forwarded the put. The call failed, and its key held while the lease was renewed.

**Cause.** That client is told of an unknown outcome with `DataLoss`. The Lock service withdrew only after `Unavailable`.

**Fix.** It withdraws after either.

**Test.** `TestNodesCallWhoseWriteIsNotAnsweredHoldsNothing`.

# A lease that another client revoked took its holder's others with it

**Status:** replaced by [jobs](../../decisions/writes/jobs.md) and [their steps](../../decisions/writes/proposing-steps.md), from cluster version 4.

**Found by** a model-run test of client histories.

**How it showed.** During a write of 13 s, 5 of a client's 25 leases were revoked by another client. It lost 10 to 16 of the rest.

**Cause.** The same as [when a client revokes its own](revoking-one-lease-loses-others.md).

**Fix.** The same.

**Cost.** The same.

**Tests.** `TestRevokingAHugeLeaseHoldsUpNoOtherOnItsStream` failed without the fix.

# A huge revocation held up the other leases on a stream that keeps its order

**Status:** replaced by [jobs](../../decisions/writes/jobs.md) and [their steps](../../decisions/writes/proposing-steps.md), from cluster version 4.

**Found by** a model-run test of leases.

**How it showed.** A client other than Go's renewed two leases on one stream, and one was revoked with 500,000 keys. The other's answer waited for 6.8 s, which was all of the revocation.

**Cause.** The revoked lease had no answer until the revocation was applied, and the next answer could not pass it.

**Fix.** [Earlier](../../reviews/leads-leases.md) only two answers were weighed, a late one and an early 0. There is a third. While the leader holds reads back behind the revocation, no client can have seen it,
so the keep-alive may count as having come first, and gets its TTL. If the revocation is then denied, the keep-alive renews as usual. The longest wait was then 0.22 s, in two runs.

Two things go with that. Once the barrier is lifted, a linearizable read that finds the lease gone gives the 0, so a slow leader delays nothing.
And a TTL that was worked out before the stream sent a 0 for that lease is worked out again, so that no lease seems to come back. [That race](../stream-positions/ttl-follows-a-zero-on-a-stream.md) is older than this fix.

**Cost.** A holder learns of the revocation at its first keep-alive after the end, and not from the one that it sent meanwhile.

**Open.** An expiry cannot be treated so: no lease may expire within a TTL of a renewal that was acknowledged. An early 0 would be contradicted by reads, which still find the keys.
It takes a keep-alive for a huge lease that has already run out. `TestExpiryOfAHugeLeaseHoldsUpNoOtherOnAStreamThatKeepsItsOrder` is expected to fail.

**No answer can mend that** while one committed entry decides an expiry. Take a keep-alive that comes while the expiry is being applied, and another lease's behind it.

| The first one gets | That breaks |
|---|---|
| Its TTL | No lease expires within a TTL of an acknowledged keep-alive |
| A 0, while reads go on | Nothing finds an ended lease alive |
| A 0, and reads wait for the deletion | Reads go on during a long command |
| A later answer than the second, or none | Answers come in order |
| The end of its stream | Nothing, but the client sends the same two again |

So the second answer waits. Meanwhile the cluster now [keeps the lease](lease-expires-as-the-write-that-held-its-holder-ends.md) that it is for, which it did not if the client sent nothing until it had its answer.

**Tests.** `TestRevokingAHugeLeaseHoldsUpNoOtherOnAStreamThatKeepsItsOrder` failed without the fix. `TestHugeLeaseIsNotRenewedOnceAFollowerHasShownItsRevocation` and
`TestKeepAliveComesBeforeARevocationThatNobodyHasSeen` hold its limits.

**A model-run test of the fix** recorded keep-alives and reads at three voters and a read replica through 24 revocations of 200,000 keys, half of them with a voter of the second release. The leader was slowed, paused, killed, cut off,
parted from one follower, or moved. None of 67,825 requests that were sent after some client knew of the end found the lease alive. A build that ignores the barrier gave 1,136 such answers in one round.

**Closed** from cluster version 4, by [proposing steps](../../decisions/writes/proposing-steps.md). No test named above is expected to fail any more.

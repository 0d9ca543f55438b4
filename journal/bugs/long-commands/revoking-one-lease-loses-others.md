# Revoking one lease during a long write lost its client's others

**Status:** replaced by [jobs](../../decisions/writes/jobs.md) and [their steps](../../decisions/writes/proposing-steps.md), from cluster version 4.

**Found by** a model-run test of watches and leases.

**How it showed.** A client with 100 leases revoked ten during a long deletion, and lost 68 to 75 of the rest.

**Cause.** A keep-alive behind its lease's pending revocation has no certain answer. That ended the whole stream, and dropped the answers behind it.

**Fix.** A revocation no longer enters the log behind a long command. But it may be the long command itself, so for etcd's Go client such a lease is also set aside (`api/aside.go`), and renewed every 100 ms until the log decides. Other leases' answers pass it. Its repeats are only counted, and a renewal answers only those that came before it. Forecasting a TTL of 0 was turned down, since reads under the barrier would still find the lease.

The first fix set leases aside for every client, which broke the promise that a stream gets its answers in order. etcd's Go client matches answers by ID and cannot see the order. For any other client the lease now waits in its place, and the stream stays open.

**Cost.** For those other clients, answers behind such a lease wait until the log decides. Their keep-alives still go to the log as they arrive, up to the stream's limit of unanswered ones.

**A refused read.** Behind a revocation of 500,000 keys on overloaded cores, streams of either kind still ended at times. The read that first checks the client was refused, since the replica was catching up. That no longer ends a stream whose keep-alives the log authorises.

**Tests.** `TestRevokingAHugeLeaseHoldsUpNoOtherOnItsStream` and `TestNoLeaseIsLostToWhatIsSentDuringALongCommand` failed without the fix. `TestKeepAlivesAreAnsweredInOrderBehindAHugeRevocation` failed with the first fix.

A model-run test of the fix refused every read with round trips of 500 ms, while keep-alives still committed. `TestARefusedReadEndsNoStreamWhoseKeepAlivesTheLogAuthorises` fails without it, for both kinds of stream.

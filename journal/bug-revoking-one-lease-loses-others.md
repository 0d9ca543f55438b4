# Revoking one lease during a long write lost its client's others

**Found by** a model-run test of watches and leases.

**How it showed.** A client with 100 leases revoked ten during a long deletion, and lost 68 to 75 of the rest.

**Cause.** A keep-alive behind its lease's pending revocation has no certain answer. That ended the whole stream, and dropped the answers behind it.

**Fix.** A revocation no longer enters the log behind a long command. But it may be the long command itself, so such a lease is also set aside (`api/aside.go`), and renewed every 100 ms until the log decides. Other leases' answers pass it. Its repeats are only counted, and a renewal answers only those that came before it. Forecasting a TTL of 0 was turned down, since reads under the barrier would still find the lease.

**Cost.** Answers are in order for each lease, and no longer always across leases. etcd's Go client matches them by ID.

**Tests.** `TestRevokingAHugeLeaseHoldsUpNoOtherOnItsStream` and `TestNoLeaseIsLostToWhatIsSentDuringALongCommand` failed without the fix.

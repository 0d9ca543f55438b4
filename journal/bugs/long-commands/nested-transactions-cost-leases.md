# Transactions that nested very many operations cost short leases

**Status:** fixed.

**Found by** a model-run test of the core, and again by a model-run test of the first fix.

**How it showed.** Twelve clients each sent transactions of 1.4 MB that nested 346,200 empty ones, or 208,000 reads in the branch not taken. A renewed lease of 3 s was lost within seconds.

**Cause.** An operation can be four bytes, and protobuf decodes each by reflection. The leader did that twice to guess the work, and every applier once more. Three such entries fitted into the log together.
Weighing the requests that were then refused took most of the remaining processor time.

**Fix.**

- The leader counts a transaction's operations and comparisons, in both branches, without decoding them. One with over 32,768 is a job, so it is the only write in the log.
- The leader decodes a job's request before it proposes it, outside the applier. Other replicas decode it once, with no reflection.
- The applier no longer copies a reply's recipe that is too large for the ledger to keep.
- Weighing a request gives way to other work.

With the reads, three voters and the clients on four cores, the slowest keep-alive took 2,865 ms before and 164 ms after, in one run each.

**Failed tries.** The first fix refused over 32,768 nested transactions. etcd and the last release take those, and it missed reads. It is gone.
With the job and the quicker decoder alone, one of eight runs still lost its lease, with two clusters on four cores.

**Cost.** Other writes wait their turn behind such jobs: up to 2.8 s under that flood.

**What is left.** A follower's applier still decodes the request in one go, in about 0.15 s for 400,000 operations. One with fields that etcd does not define falls back to protobuf's decoder.

**Tests.** `TestShortLeaseOutlastsTransactionsThatNestVeryManyEmptyOnes`, `TestShortLeaseOutlastsTransactionsThatNestVeryManyReads` and `TestTransactionThatIsLongToDecodeBeginsAJob`.

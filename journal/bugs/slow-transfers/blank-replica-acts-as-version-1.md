# A replica that was fetching its first file acted as in cluster version 1

**Status:** fixed. f7ed10af has the bug.

**Found by** a model-run check of the promises under faults. Through an emptied voter, five puts of five timed out with a dying leader, a Lock call that failed kept the lock, and a transaction of 200 puts "needed a newer release".
The last of these was [a lead](../../reviews/leads-at-f7ed10af.md) that had been taken for no more than a misleading message.

**Cause.** A disk learns the version from its first file, but its replica passes clients' calls on before then. So it neither stamped writes nor listed lock calls.

**Fix.** Every handshake already states a version. Until it has applied anything, a replica treats clients by the highest that a peer of its cluster has stated.

| Not chosen | Against it |
|---|---|
| Note the version on the disk | That closes it to older builds, and changes the log's format and the proofs of a disk, on a peer's word |
| Believe peers at all times | After a revert to before an upgrade, a leader could propose what its log's version lacks |

**What is left,** by reading. A replica that was away while the version rose goes by its own file until it catches up, as it would have a moment before the rise.

**Test.** `TestAReplicaThatHasNoFileYetGoesByTheClustersVersion`. The finder's script, with all three parts, passes for a voter and for a read replica.

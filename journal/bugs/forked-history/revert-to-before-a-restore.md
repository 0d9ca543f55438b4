# Voters that were reverted to before a restore served on beside its read replica

**Status:** replaced by [each founding's list](../../decisions/membership/listing-replaced-clusters.md), which ends what is left below.

**Found by** a model-run test of the operator's tools. The voters logged only that a peer belonged to another cluster, and answered without the write that the peer had.

**Cause.** A restore or an acceptance founds a cluster with a new ID, and histories are compared only within one. A read replica contests an empty cluster at its voters' addresses, but spared any that was older than its own.

**Fix.** It spares an older cluster only if that has another store's ID.

**Cost.** To undo a restore by putting the old disks back, the restored cluster's read replicas must be stopped first. By reading, the read replica of a rehearsed restore can stop the live cluster, if the rehearsal used the same names and addresses and the two networks are then joined.

**What is left.** The earlier cluster may itself come from a restore. Then it looks like the next restore, and the read replica follows it. Nor is it contested if it was founded before 9055fe2, or its founders have been replaced.
Ordering the two by their first revisions or times would strand read replicas after a restore under a wrong clock. **Not tried:** each founding could list the clusters that it replaces.

**Test.** `TestVotersThatAreRevertedToBeforeARestoreRefuseClients`.

A model-run test of this fix found that the message reads backwards when a restore is abandoned: it calls the restored cluster the earlier one. A last sentence now says so. A message of its own would be clearer.

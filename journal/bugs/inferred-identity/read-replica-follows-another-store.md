# A read replica answered from an unrelated store

**Status:** fixed.

**Found by** a model-run test of membership.

**How it showed.** A store's voters were stopped, and another store was founded under their names and addresses. The first one's read replica gave linearizable reads from the second.

**Cause.** Any cluster with most of the voters' names and addresses passed for a restore.

**Fix.** One of those that answer must also be a founder, and say that the cluster was founded with data. Both releases send that.

**Not chosen.** Requiring descent from the replica's own cluster: a second restore of one backup would strand it. So a restore of another store's backup in the voters' places is followed, as any restore is.

**Cost.** After a fresh start on purpose, the operator moves its directory away.

**Tests.** `TestReadReplicaKeepsToItsFileBesideAClusterThatWasFoundedEmpty` failed without the fix. It replaces `TestAReadReplicaDropsItsFileWhenTheClusterIsFoundedAgain`, which asserted the bug.

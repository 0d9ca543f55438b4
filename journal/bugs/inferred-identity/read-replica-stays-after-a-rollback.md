# A read replica did not follow a restore to the first release

**Status:** replaced by [the upgrade rule](../../decisions/operations/upgrade-rule.md): a build runs beside one release only.

**Found by** a model-run test of upgrades.

**How it showed.** After a finished upgrade, a backup from before it was restored with the first release, under the same names and addresses.
A read replica kept to the dead cluster for good, and blamed its `--follow`.

**Cause.** It asks who is at the voters' addresses with a call that names no cluster. That call's handshake still gave its old cluster's version, so the older build hung up.

**Fix.** A dial that names no cluster gives the first version, as a blank disk's always has. Links and calls within a cluster still shut an older build out.

**Cost.** An older build that is shut out of a cluster now answers such inquiries.

**Test.** `TestReadReplicaFollowsARestoreToTheFirstRelease` (lab/scenarios).

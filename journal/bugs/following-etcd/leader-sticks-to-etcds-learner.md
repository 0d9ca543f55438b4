# The leader stuck to a learner of etcd

**Status:** fixed.

**Found by** a model-run test of the migration.

**How it showed.** All writes failed and leases ended, though etcd was healthy.

**Cause.** A learner answers the greeting, and refuses the rest with a code on which the leader did not move on.

**Fix.** The examination of a member passes over a learner. Its metrics are still read.

**Cost.** None.

**Tests.** `TestALearnerOfEtcdIsPassedOver` (lab/migrationtest).

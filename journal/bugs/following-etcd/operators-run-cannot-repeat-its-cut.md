# The operator's fault run could not repeat a cut that had been made

**Status:** fixed. The test was wrong.

**Found by** a run of `TestPromisesHoldThroughAMigrationWithAnOperatorAtWork`, which timed out.

**Cause.** The leader took over just as the test emptied a read replica, which was one of the command's endpoints, and the command failed.
Each new try began with `migrate check`, and waited for a comparison, which is not made after the cut.

**Fix.** The check runs once. A try repeats only the cut, as the manual says.

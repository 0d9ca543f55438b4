# The manual's way to a kept disk's data failed for a read replica

**Status:** fixed.

**Found by** a model-run test of the operator's tools, which tried [the new steps](copied-file-lacks-the-log.md).

**How it showed.** A read replica's kept disk was the last copy of some writes. `accept` refused it, and its file alone lacked the last four.

**Cause.** `accept` refused every read replica's directory, so that none would turn into a member's by mistake.

**Fix.** It applies the log, and leaves the directory a read replica's.

**Cost.** None.

**Test.** `TestReadReplicasDiskCanBeSaved` failed without the fix.

# An old primary that was unregistered during an upgrade never yielded

**Status:** open in part.

**Found by** a model-run test of [an earlier fix](old-primary-cannot-hear-of-its-successor.md). A primary on f7ed10af was replaced by force and unregistered. It came back, gave stale reads and took writes.

**Cause.** With no standby to wait for the version rose, and the old build hangs up on that version.

**Fix.** A cluster that comes from a forced promotion and has no standby rises only by `upgrade finish`. The leader's log, that command's help and `region unregister` say what that can lose.

**Not chosen:** answering inquiries at the caller's version. The handshake cannot tell an old primary from an empty disk, which must be kept out.

**Open.** The version still rises by itself once other, upgraded replicas are registered as the standby.

**Cost.** Such a cluster needs `upgrade finish` at every upgrade.

**Test.** `TestUnregisteredPrimaryOfTheFourthReleaseYields`.

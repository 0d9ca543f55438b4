# An old primary that was unregistered during an upgrade never yielded

**Status:** fixed.

**Found by** a model-run test of [an earlier fix](old-primary-cannot-hear-of-its-successor.md). A primary on f7ed10af was replaced by force and unregistered. It came back, gave stale reads and took writes.

**Cause.** With no standby to wait for the version rose, and the old build hangs up on that version.

**A first fix** let such a cluster rise only by `upgrade finish`, and warned of that. It left three ways in: that command, registering another standby, and `swapline accept`, which founds at the newest version. It has been taken out.

**Fix.** A cluster that comes from a forced promotion answers inquiries as version 4, whatever its own. So the old primary gets its cards, and yields. Every other handshake has the true version.
That had been turned down, since the handshake also kept out an empty disk on the old build. Now an applicant states its build, and the members refuse it with that reason.

**Cost.** One field in an application. The old primary serves nobody until it is upgraded.

**Tests.** `TestPrimaryOfTheFourthReleaseYieldsThoughTheVersionHasRisen` failed in both cases without the fix. `TestPromotedClusterAdmitsNoEmptyDiskOfTheFourthRelease`.

# An old password worked for as long as roles kept changing

**Status:** fixed.

**Found by** a model-run test of the migration.

**How it showed.** After ten snapshots, the new password still failed.

**Cause.** Newer permissions overtook each snapshot, which was then dropped whole.

**Fix.** An overtaken snapshot gives its passwords, but for users who have been deleted since. The first test added roles over a slow link, where they queued behind the snapshot, and so it passed without the fix.

**Cost.** None.

**Tests.** `TestAPasswordIsCopiedThoughNewRolesOvertakeEverySnapshot` (lab/migrationtest).

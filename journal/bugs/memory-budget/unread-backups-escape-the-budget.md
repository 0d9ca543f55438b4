# Unread backups escaped the budget

**Status:** fixed.

**Found by** a model-run test under heavy load.

**How it showed.** Many such calls took a replica to about 3 GB.

**Cause.** Each held an extent with no charge.

**Fix.** Each is charged 2 MiB, or refused.

**Test.** `TestUnreadBackupsAreRefusedWithinTheBudget` failed without the fix. The script that showed the bug passes.

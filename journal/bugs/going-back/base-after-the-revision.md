# `--until REVISION` kept later changes to users, roles and leases

**Status:** fixed.

**Found by** a model-run test of the operator's tools. A user who had been given root after the revision was there after the restore.

**Cause.** The plan took the newest base whose revision was not above the target. In a quiet store, that can be hours after the revision was made.

**Fix.** It takes a base below the revision, and replays up to it. If only a base at the revision is left, the restore is refused and names that base's time. Advice never names a revision that would be refused so.
Revision 1, which no write makes, gives the oldest base.

**Test.** `TestARevisionIsNotRestoredFromABaseTakenAfterIt`. The simulator now asks for a span's first point by its time.

**Cost.** The oldest point of an archive can be restored only by its time.

# An old leader's reply to 256 puts crashed an upgraded replica

**Status:** replaced by [serving only from version 5](../../decisions/operations/serve-from-version-5.md): this build no longer runs beside that release.

**Found by** a model's reading of [the first fix](txn-of-many-puts-gets-a-wrong-reply.md).

**How it showed.** Under a leader of f7ed10af, the follower panicked in `signed`, on a put's reply to a transaction.

**Cause.** That leader lets the count of puts run into the reply's flags, and the follower believed it.

**Fix.** Below cluster version 5, the replica packs each branch of the request as that leader would, and answers for the one that fits. If both do, the outcome is unknown.
Checking the type alone would have left the wrong counts, and the wrong `succeeded`.

**Cost.** None for a transaction of up to 255 operations in each branch.

**Test.** `TestAFollowerMendsTheFourthReleasesReplyToManyPuts` (lab/scenarios).

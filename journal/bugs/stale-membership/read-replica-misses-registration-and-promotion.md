# A read replica that missed both the registration and a forced promotion never served again

**Status:** fixed.

**Found by** a model-run test of members and regions, by reading. The simulator then showed it.

**How it showed.** It refused every linearizable read, though its old voters ran as the new primary's standby.

**Cause.** It had no record of a standby to ask, and it takes only voters for its voters' successors.

**Fix.** While it has no upstream and no such record, it asks one of its voters for a card every 10 s, and yields to the cluster that this voter has yielded to. If none of its voters ever returns, nobody is left to vouch for the new cluster, and its directory must be emptied.

**Cost.** That call.

**Tests.** `TestReadReplicaThatMissedTheRegistrationFindsThePromotedRegion` (lab/sim).

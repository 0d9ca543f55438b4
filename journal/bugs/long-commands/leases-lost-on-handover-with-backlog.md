# A new leader with a backlog lost renewed leases

**Status:** fixed.

**Found by** a model-run test of client histories.

**How it showed.** The lead was moved during 22 s of committed writes, each under 100 ms. All five renewed leases were lost.

**Cause.** Expiry was held back only while the applier stood on one entry. A follower's timers see only applied renewals, so they ran out, and as leader it proposed expiries. The log would drop those, but until then the leases' keep-alives had no answer.

**Fix.** The window now counts work, so no such backlog forms from writes. For a replica that is behind for another reason, the leader notes the commit index when leases fall due. It proposes their expiry once it has applied that index, if they are still due. Proposing nothing while behind was turned down: under steady load an abandoned lease would never end.

**Cost.** An expiry is later by the applier's lag, and by up to 5 ms more.

**Tests.** `TestBacklogOfQuickEntriesEndsOnlyAbandonedLeases` failed without the fix.

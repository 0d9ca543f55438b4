# A widely held role that kept changing stopped the copy of rights

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** A role of 2,000 users changed eight times a second. A deleted user read for 56 s, and all writes timed out. The outage came from [an earlier fix](user-who-changes-roles-is-denied.md).

**Cause.** The listing read all holders again until the role stood still.

**Fix.** A user whose only role is read between two equal readings of the user is of one moment too. No user is read again more than four times. One that is unsettled then keeps the roles that both last readings have.

**What is left.** If two roles of one user change through all of those readings, a permission that moves between them can be missing until the next listing.

**Failed try.** Taking a user with one changed role among several for settled denied a permission that moved. The existing test caught that.

**Test.** `TestAListingEndsThoughHeldRolesKeepChanging` (migrate/etcd).

# A denied Lock left a lease

**Status:** fixed.

**Found by** a model-run test of access.

**How it showed.** A Lock or Campaign call that named no lease and was denied still left one of 60 s, which counted against its user's cap.

**Cause.** The rights go by the call's key, which has the lease's ID in its name. So the lease is granted first.

**Fix.** The call revokes that lease when it fails to take its place. If the cluster is unavailable, the lease runs out as before.

**Cost.** Such a call makes two entries in the log where it made one. Any user may grant and revoke leases anyway.

**Test.** `TestADeniedLockOrCampaignThatNamesNoLeaseLeavesNone` failed without the fix.

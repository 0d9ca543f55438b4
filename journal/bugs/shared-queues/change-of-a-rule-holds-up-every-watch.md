# A change to one role's rule held up every user's watches, for seconds

**Status:** fixed.

**Found by** a model-run test of the limits on release 6. Beside 40,000 watchers, each `access revoke` stopped another user's events for 1.9 to 3.1 s.

**Cause.** Every change of a rule was reported as one that could take a right from anybody, so the hub stopped and checked all streams.

**Fix.** Only a rule's removal or replacement has streams checked, and only those that hold its role. Cached rights are still all dropped. The other user's events were then late by 72 to 84 ms, in one run of three changes.

**Left.** A partial replica still checks every stream after any change of users, since a delta does not say whom it concerns.

**Test:** `TestAChangeOfARuleHasOnlyItsRolesWatchersCheckedAgain`.

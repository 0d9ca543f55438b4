# One user's 256 live tokens filled the reserve for logins

**Status:** fixed.

**Found by** a model-made review of release 6, by reading. It was shown only in a unit test.

**Cause.** The places that are kept for logins with a live token were limited for each token, and a user may have any number.

**Fix.** A user takes one more only while holding fewer than are free, as in the memory pool.

**Cost.** A fleet that shares one user has 8,192 reserved places, where it had 16,384.

**Test:** `TestOneUsersTokensLeavePlacesToOthers`.

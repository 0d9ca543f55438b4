# A lagging replica of 9055fe2 answered every login with an empty token

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** In a rolling upgrade, a wrong password got a success with no token, and so did a right one. No release had this: it came with [lookups](logins-pass-one-at-a-time-at-a-lagging-replica.md).

**Cause.** A lookup put the name in `SimpleToken`, which f7ed10af leaves empty. But 9055fe2 puts an expiry there, so its logins passed for lookups of a user who does not exist. Only the newest release had been read for that field.

**Fix.** A lookup's name follows a mark that no number has. Going by an empty `Name` would have left logins with no name.

**Test.** `TestLoginFromTheThirdReleaseHasItsPasswordChecked`.

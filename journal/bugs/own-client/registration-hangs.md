# A test of `Register` hung once

**Status:** fixed, as far as reading can tell.

**Found by** a model-run test on a starved machine.

**How it showed.** It was never traced.

**Cause.** Not known. One way was closed in release 6. By reading, the look at the keys after a restore had no deadline.

**Fix.** That look has a quarter of the TTL. So every wait of a registration is now bounded.

**Cost, and what lost.** None.

**Test.** `TestARegistrationLearnsOfItsLossThoughTheLookAfterARestoreHangs` fails with that deadline taken out. Whether this was the hang that was seen is not known. `TestARegistrationLearnsOfItsLossThoughARenewalIsNeverAnswered` holds the other way.

# One wrong bit in a shipped base's header ended a restore

**Status:** fixed.

**Found by** a model-run test that flipped bits in a bucket.

**How it showed.** The restore blamed the key, though an older base would have done.

**Cause.** age cannot tell a damaged stanza from another key, and a wrong key ends the reading.

**Fix.** A locked file counts as a damaged one. The key is blamed only if the head and a sample of 32 files are all locked.

**Cost.** A wrong key takes up to 32 more requests to show.

**Test.** `TestADamagedHeaderIsToldFromAWrongKey`.

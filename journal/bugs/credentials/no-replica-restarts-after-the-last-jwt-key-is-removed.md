# Once the last key for JWTs was removed, no replica could start

**Status:** fixed.

**Found by** a model-run test of access on release 6, which followed the manual's `{"keys": []}` and then crashed two voters.

**Cause.** The start had a check that a reload lacked.

**Fix.** That check is gone, so both take the same files. A set with no usable key gives a warning.

**Test:** `TestAReplicaStartsOnceTheLastKeyIsRemoved`. `TestAFileOfKeysMustHaveOnlyStrongPublicOnes` no longer requires the refusal of an empty set, or of one with only a key for encryption.

# The shipping lag covered files that no restore could read

**Status:** fixed.

**Found by** model-run tests of shipping.

**How it showed.** After a change of `--encrypt-to`, the lag was a second, but the new key restored nothing until the next base. The lag was as small behind a server that answers 200 to anything, and under a prefix such as `x//y`, which SeaweedFS stores under another key.

**Cause.** The shipper counted a file once it knew the name, or once a put had not failed.

**Fix.** An empty object, `0-keys-FINGERPRINT`, ties a prefix to one set of keys, and other keys are refused. A put counts only once the storage lists that key with that size.

**Options that lost.** To send the newest base and its changes again would overwrite sound files under a key that may be a mistake. To refuse `//` would stop a storage that keeps it.

**What is left.** Release 6 left no fingerprint, and age hides a file's recipients. So this build's first shipper [sends the newest files again](keys-change-at-the-upgrade.md).

**Not a bug.** Files of an earlier directory ID are never pruned. That is promised, since they may be another archive's only copy. The manual says when to delete them.

**Cost.** One listing for each put. A change of keys needs a new prefix.

**Tests.** `TestAPrefixKeepsToOneSetOfKeys` and `TestAFileIsStoredOnlyOnceItIsListed`.

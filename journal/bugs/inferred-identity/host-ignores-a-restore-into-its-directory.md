# Hosts founded an empty store beside a restored backup

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** A backup was restored on five emptied hosts, with the `--data-dir` that `swapline host` is given. Each printed `Restored`. The hosts then founded an empty store at revision 1.

**Cause.** Replicas live one level down, in a directory under each one's name. The manual did not say so, and the host did not look at its own.

**Fix.** The host does not start while its own directory has a restored or accepted disk, and says where that belongs.

**Test.** `TestHostDoesNotStartBesideABackupThatWasRestoredIntoItsOwnDirectory`.

A model-run test of the fix read it, and repeated its tests on two cores and with the race detector.

# Voters that were each restored alone founded a cluster each

**Status:** fixed.

**Found by** a model-run reading of the restore, and shown by a model-run test of the operator's tools.

**How it showed.** Each of three voters was restored with only itself in `--initial-cluster`, and started with its usual list of all three. Each took a write of one key, and answered with its own value.

**Cause.** The restore's list overrides that of `serve`. A start checked that the list of `serve` was no minority of the restore's, and not the reverse.

**Fix.** A restored disk does not start if its founders are no majority beside the other voters that `serve` is given. The message names both lists.

**Cost.** To restore one member and add the rest later, as etcd allows with any list, it must first be started with the restore's list.

**Test.** `TestVotersThatWereEachRestoredAloneFoundNothing` failed without the fix.

# Under `swapline host`, an empty disk joined another store

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** A store lost one of its five hosts, and the address went to a new store. The new store's URL there returned the old store's keys, and its acknowledged puts went to the old store.
The new one was never founded. Giving each store its own `--initial-cluster-token` after `--` changed nothing. The same replicas under `swapline serve` waited, as they should.

**Cause.** An empty disk takes a place under its own name if both sides were given the same token. `host` gave the first cluster of every layout the token `c0` and the same names.
It put that flag last, so it also overrode the operator's without a word.

**Fix.** `host` sets no token. Its replicas list all five voters, which is how they find their own cluster, and the clusters of one layout differ in their names.

**Cost.** Founders must share a token, so hosts of this build and of an earlier one found nothing together. A running cluster is not affected.

**Test.** `TestEmptyHostJoinsOnlyItsOwnStore` failed at both of its refusals without the fix.

**A model-run test of the fix** upgraded layouts of two clusters that each release had founded, with and without a token after `--`, and replaced one or two hosts at a time among mixed builds. Every replica rejoined its own cluster.

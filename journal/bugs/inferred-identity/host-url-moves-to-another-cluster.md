# A change of layout put another cluster behind a URL

**Status:** fixed.

**Found by** a model-run test of the recovery tools.

**How it showed.** With two clusters, raising `--read-replicas` of `swapline host` made a URL of cluster 1 answer from cluster 0, and take its writes.

**Cause.** Ports go by a replica's number in the layout, and nothing recorded which layout a host had run. More hosts, more clusters or another base port do the same, and more hosts also start a
cluster's voters on empty directories.

**Fix.** Each host records the cluster of every port that it has used, and its voters. It refuses a layout that gives a port to another cluster, or a voter to another host.

**Not chosen.** Numbering read replicas round the clusters would let their count grow. But the upgrade itself would then move URLs, and the other flags would still do so.

**Cost.** With several clusters, adding read replicas takes the step of deleting that record. A host that was emptied, or last ran an earlier release, has none to compare with.

**Test.** `TestALayoutThatMovesAURLOrAVoterIsRefused` failed in its four changes without the fix.

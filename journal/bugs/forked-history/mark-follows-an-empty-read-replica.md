# The mark of a whole cluster could follow an empty read replica into another cluster

**Status:** fixed.

**Found by** a model's reading, and shown in a package test.

**How it showed.** A mark that was on its way while an empty read replica changed its cluster stopped that replica, which would pass it to the sound cluster.

**Cause.** The mark of an epoch names the cluster that it concerns, and is dropped in any other. That of a whole cluster named only the rival.

**Fix.** The first replica to take such a mark writes its own cluster into it, and no other cluster takes it. Release 6 drops that field when it passes a mark on.

**Test.** `TestAMarkOfAWholeClusterStopsOnlyTheClusterThatMetIt` (store).

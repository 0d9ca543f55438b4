# Removed founders helped one emptied disk to found a second cluster

**Status:** fixed.

**Found by** a model-run test of membership.

**How it showed.** Two of three founders had been replaced, and still ran on empty disks with their old settings. The third lost its disk while cut off for 3 s, and the three founded beside a healthy majority.

**Cause.** A blank disk remembered an invitation, and no member invites one that was removed. Being refused by its cluster left no trace.

**Fix.** A blank disk that meets a cluster which its settings describe notes its members, and never founds. Founders that never met it can still found, and [stop at a survivor's first call](wiped-founders-found-again.md).

**Not chosen.** Counting only founders that are still voters in the guard on growth and starts: clusters that run today would be refused at their upgrade.

**Cost.** Such a machine needs its directory emptied again before it founds anything.

**Tests.** `TestRemovedFounderThatHasMetItsClusterFoundsNothing` failed without the fix.

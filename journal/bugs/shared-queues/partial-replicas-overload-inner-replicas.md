# Partial replicas overloaded the small replicas at the top of the tree

**Status:** fixed.

**Found by** a model-run test [on 500 machines](../../measurements/the-tree-on-many-machines.md). With 1,976 partial replicas, 37% of reads were refused, and replicas changed upstream over 13,000 times in 131 s.

**Cause.** Partial replicas had room of their own, and took the highest place. So all that the voters could not feed hung from the few one-core replicas that fed the rest of the tree.

**Fix.** Partial replicas have the places that whole ones leave (`follow/room.go`). A whole one is never declined for them, or a crowd of partial ones that started first would leave it no donor.
So those that no longer fit are told to leave, and are fed for 2 s while they look.
A read replica has room for 12 a core, where it had 64, and takes no new one while it sends a file. [The runs](../../measurements/the-cold-start-again.md) have the numbers that were tried.

**Test.** `TestPartialReplicasCountAgainstAFullUpstreamsRoom`, and in the simulator `TestAPartialReplicaMakesWayForWholeOnesAndRefusesNoRead`.

**Cost.** Below small upstreams, partial replicas are more hops from the voters, and the same tree has room for fewer. The protocol is as it was: the notice is that of an upstream which is about to stop.

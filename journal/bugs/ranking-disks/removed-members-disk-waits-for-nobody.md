# A removed member's disk does not wait for the only member left

**Status:** fixed.

**Found by** a model's reading, and then shown on real processes.

**How it showed.** n2 was removed from a cluster of two, and n1 took a write and stopped. n2's disk was accepted with no `--give-up`, and started a cluster without the write. Removed from a cluster of three, it waited for both others.

**Cause.** `leftOut` waits for nobody if the disk lists one started member. It takes that member for the disk's own, which may have a new name and address.

**Fix.** `accept` notes which member the disk was, and only that member is excused. Comparing names would make a renamed sole voter wait for itself.
A disk whose identity is lost, as in an interrupted `accept`, or that an earlier release accepted, is still taken for the sole member's.

**Tests.** `TestRemovedMembersDiskWaitsForTheOnlyMemberLeft` (join) and `TestRemovedMembersDiskFoundsOnlyOnceTheOtherIsGivenUp` (lab/scenarios).

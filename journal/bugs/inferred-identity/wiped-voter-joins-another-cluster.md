# An emptied voter healed into another store

**Status:** fixed.

**Found by** a model-run test of membership.

**How it showed.** One store still listed a dead member, whose address had gone to a voter of another. That voter lost its disk, joined the first store, and served and wrote its data.

**Cause.** A blank disk applied to every cluster that answered or invited it, and took the first consent. Both ends looked only at the address.

**Fix.** `join/belonging.go` weighs each cluster that answers. The strongest evidence is the disk that was set aside, then a member with the name and address that `--initial-cluster` gives it.
The weakest is a place under this replica's name, or one never held, and counts only with the same token, or under `existing` with a list that leads nowhere else. Two tokens that were
both given, and differ, are a veto. If two clusters tie, the disk waits. It applies only at URLs that have answered for the cluster that it chose.

**Not chosen.** Requiring equal tokens: added members are given none, and neither release tells its own. Our first version took the replica's name at its address as enough. That passed the case,
but two stores that both call their voters `n1` to `n3` would still have been mixed up.

**Cost.** A blank disk whose list names only members that have all left, and that has no token, now waits for a current list. So does one with a new name and no list. Two stores with the same names, addresses and token cannot be told apart.

**Tests.** `TestBlankDiskJoinsOnlyTheClusterThatItsSettingsDescribe` failed without the fix, and with our first version. `TestAddedMemberNeedsNoListAndNoToken` holds what must keep working.

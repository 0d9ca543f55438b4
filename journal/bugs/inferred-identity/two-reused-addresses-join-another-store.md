# Empty disks joined a store that had lost two of their addresses

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** A store of five with no token lost two machines. A new store took their names and addresses, beside three of its own. Its URLs there returned the old store's keys,
and their acknowledged puts went to the old store. With one such address, or with tokens, the empty disks waited.

**Cause.** A cluster fitted an empty disk if it listed another of that disk's founders. It goes on listing a member that is gone, so each of the two vouched for the other.

**Fix.** Such a member counts only if it answers as a member of that cluster, or if both sides were given the same token. Otherwise the disk waits, and logs why.

**Cost.** With no shared token, an empty disk waits while every other member in its `--initial-cluster` is down, even if members that it does not list are a majority. A current list never meets that.

**Test.** `TestBlankDiskJoinsNoStoreThatOnlyListsItsPeers` failed without the fix: the empty disk answered with the other store's value.

**A model-run test of the fix** wiped two of five voters at once under `swapline host`, among mixed builds and with no shared token. Both healed each time.
It met the cost by following the manual: one of three founders moved, in a store of five with no token, and the other two were then wiped together. They waited until their lists were brought up to date.
To them that is just the case above, so the fix stays, and the manual now says to update the lists after a move.

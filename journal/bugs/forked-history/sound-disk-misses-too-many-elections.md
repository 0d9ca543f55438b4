# A member that has missed 1,024 elections gives up a sound disk

**Status:** fixed.

**Found by** a model's reading of [the design of epochs](../../decisions/membership/epochs.md), and confirmed by a test of the store.

**Cause.** A file remembers 1,024 epochs. If the disk's last one is older, nothing shows whether the file went on from that disk, or from a revert that lost its writes.

**Fix.** From cluster version 5, each epoch that leaves the list gets an entry of its own in the file, which says where it ended. A fetched file is taken if it has the disk's last committed epoch at least that far. Greetings stay as short as they were.

**Cost.** About 30 bytes for each election, for good. Epochs that were dropped before version 5 stay unknown, and a partial replica still starts afresh.

**Test.** `TestASoundDiskThatMissedVeryManyElectionsTakesAFile` (store).

# Voters that were reverted to before their upgrade served on when shown their loss

**Status:** fixed.

**Found by** a model-run test of the operator's tools, with snapshots from 9055fe2. The read replica that had the lost write set its disk aside, and nobody stood off.

**Cause.** Epochs that open before version 4 have no ID and no time, and an upgraded leader stays in its old epoch. Every rule for a loss needed an ID or a time.

**A failed try** compared the times of each side's first epoch with an ID. Neither side had one.

**Fix.** A fork among such epochs counts as a loss if the other replica has reached version 4, unless this side went further in the last shared epoch. Members pass that loss on to each other like any other.

**Cost,** by reading. A read replica that strayed into such a false history can stop a sound cluster until `swapline resume`, if both left the shared epoch at one index. Nothing says which came first.

**Test.** `TestVotersThatAreRevertedToBeforeAnUpgradeAreShownTheirLoss` and `TestAForkFromBeforeEpochsHadIDsShowsALoss`. The finder's script passes.

# A switch made a standby that began as a copy give up its disks

**Status:** fixed.

**Found by** a model-run test of members and regions.

**How it showed.** Three read replicas were started from one disk image, and passed `region status --check`. In the switch each logged that its log was a copy, and fetched a whole file.

**Cause.** A read replica may open a copied log, whose segments keep the original files' identity. A member may not.

**Fix.** `BecomeMember` has the log adopt its files before the disk gets its member ID. Nothing has been promised under that ID, and a later copy is still refused.

**Cost.** One write and sync for each copied segment.

**Tests.** `TestSwitchKeepsTheDisksOfAStandbyThatBeganAsCopies` (lab/sim).

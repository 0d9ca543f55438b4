# `accept` took a blank founder for the read replica at its address

**Status:** fixed.

**Found by** a model-run test of the fixes to promotions and `accept`.

**How it showed.** Two voters were lost, and a read replica had a write that the survivor lacked. The operator made its machine a voter, on a new directory as a message advised. The cluster started without the write, though nobody had given the read replica up.

**Cause.** A regression, never released. [The fix for founders that waited for themselves](accepted-founders-wait-for-themselves.md) counted every read replica at a founder's address as heard. An address says nothing of the disk.

**Fix.** It counts only if its disk is known to have become a founder's. Such a disk notes that in its identity and tells the others. A founder that gave way in a promotion knows the same of all its fellows, since it had met them.

**Ideas dropped.** Counting any founder with data: a survivor's disk can be moved to that machine. Counting every founder of the promotion's order: one may have missed the order.

**Cost.** A field in the identity file and in a founder's status. As in the fourth release, `--give-up` is needed for a founder that cannot show this, and whom an older disk lists as a read replica. Its disk is still ranked.

**Tests.** `TestFounderAtAReadReplicasAddressSpeaksOnlyForItsOwnDisk` (cluster/join). `TestDisksOfAPromotionThatNeverMetDoNotWaitForThemselves` (lab/sim) guards against the earlier bug.

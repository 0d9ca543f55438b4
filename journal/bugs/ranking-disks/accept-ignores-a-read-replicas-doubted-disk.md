# `accept` ignored a disk that a read replica had set aside

**Status:** fixed.

**Found by** a model-run reading of `accept`.

**How it showed.** After a lost majority, a read replica that was ahead started with a damaged log, and set its disk aside. The founders heard that it had nothing, and went on without its writes. `accept` on its directory gave revision 0.

**Cause.** Its claim and `accept` looked only at the live disk, which stays blank while there is no upstream.

**Fix.** While the live disk is blank, both use the last disk that was set aside with a whole file. One that was outvoted or gave way at a fork does not count.

**Cost.** None.

**Tests.** `TestFoundersHearOfADiskThatAReadReplicaHasSetAside` (lab/scenarios).

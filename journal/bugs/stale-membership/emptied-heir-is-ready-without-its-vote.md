# A voter that came by a replacement was ready on an empty disk, with no vote

**Status:** fixed.

**Found by** a model-run test of replacements on real processes.

**How it showed.** It passed `/readyz` as a read replica for most of a second. A reboot of the next voter then stopped the cluster until `swapline resume`.

**Cause.** An heir's empty disk starts as a read replica, and no health check asked whether a read replica has a place.

**Fix.** Every health check fails while the membership lists a place that the replica is to take. That covers an heir that was rolled back, and a standby's replica in a switch.

**Cost.** A read replica that is becoming a voter is unready up to a second sooner.

**Tests.** `TestAnEmptiedHeirIsHealthyOnlyOnceItVotes` (sim) failed without the fix.

# A replica that missed a promotion served the old primary

**Status:** fixed.

**Found by** a model-run test of members and regions.

**How it showed.** It could reach both primaries, and acknowledged writes that were then lost.

**Cause.** A read replica asked nobody while its upstream worked.

**Fix.** Every read replica asks the standby before it follows. A registered one then asks as a voter does, and any other asks one replica every 2 s.

**Cost.** Those calls, and about 1 s more to start while a replica that it asks is silent.

**Tests.** `TestReadReplicasLeaveAnOldPrimaryThatStillWorks` (lab/sim).

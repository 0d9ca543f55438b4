# Voters that waited for a quarantined voter advised starting it

**Status:** fixed.

**Found by** a model-run test of the runbooks.

**How it showed.** After a power cut, one voter quarantined its disk. The others waited for it, and told the operator to start it, though it ran.

**Cause.** They knew of absent voters only that no link came from them.

**Fix.** A voter notes each application for a member's place, and names those members apart, with what to do about them.

**Test.** `TestVotersThatWaitForAQuarantinedOneDoNotAdviseStartingIt` (lab/sim).

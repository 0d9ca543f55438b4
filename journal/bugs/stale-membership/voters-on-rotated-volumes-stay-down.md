# Voters on rotated volumes stayed down

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** Each of three voters started on the next one's volume. They had no leader after a minute, though each could dial the others at addresses from the membership.

**Cause.** A member says where it is once a link to it is open, and every dial met another member than the one that it named.

**Fix.** A replica already asked whoever answered in a member's place for news of the membership. If that is a known member which has not said where it is, the address now becomes a hint for it.
A dial checks who answers, so a wrong hint only costs time.

**Test.** `TestVotersResumeWithAllTheirVolumesRotated` failed without the fix.

**A model-run test of the fix** found that two voters on each other's volumes still stayed down, if no third one ran: each dialled only itself.
A replica that meets the wrong member now also asks at its own listed address, if it runs elsewhere. `TestTwoVotersResumeOnEachOthersVolumes` failed without that.

A second model-run test exchanged two volumes three times in a bare majority of 2, 3, 4 and 5 voters, with a crash of all before each exchange. Each cluster resumed with its last write, and the absent voters rejoined.

# An outage just after `auth enable` did not count against tokens

**Status:** fixed.

**Found by** a model-run test of access control.

**How it showed.** A token that had been idle for 67 s of a TTL of 40 was accepted.

**Cause.** A voter's wall clock has no vote until it has reported once, and the first report was due only after a twentieth of the TTL.

**Fix.** A report is due at once from a voter whose wall clock is unknown. The applier wakes the keeper when authentication, the members or the version change.

**Cost.** One entry from each voter. An outage within that one commit still does not count.

**Tests.** `TestVoterReportsItsWallClockOnceAuthenticationIsOn` failed without the first half of the fix. The original case passes.

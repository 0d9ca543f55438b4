# A forced promotion during a replacement left the region with four voters

**Status:** fixed.

**Found by** a model-run test of replacements on real processes.

**How it showed.** After the switch back, both the old voter and its heir voted.

**Cause.** The record of regions listed both, and had no trace of the replacement.

**Fix.** It lists one replica for each place: the old voter until it has left, and then the heir.

**Cost.** None. The replacement must be ordered again after the switch back.

**Tests.** `TestARegionThatIsLostInAReplacementReturnsWithOneVoterForEachPlace` (sim) failed without the fix.

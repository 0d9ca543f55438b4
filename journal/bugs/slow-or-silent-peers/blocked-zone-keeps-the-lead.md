# Two blocked voters of the preferred zone passed the lead back and forth

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** One zone with two of five voters lost incoming packets of over 1,200 bytes. Every put of 4 KB failed for a minute.

**Cause.** A blocked leader chose its successor by priority, and never asked whether the voters that complained could reach it.

**Fix.** It hands over only to a voter that has complained, and so is on the other side.

**Test.** `TestLeadLeavesAPreferredZoneThatGetsNoLargePackets` (lab/scenarios).

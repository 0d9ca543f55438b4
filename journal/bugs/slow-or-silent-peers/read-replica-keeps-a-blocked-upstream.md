# A read replica kept an upstream that its larger writes could not reach

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** Only the link to its upstream lost full-sized packets. Every put of 4 KB through it failed with `no leader`, and it stayed ready.

**Cause.** A feed's acknowledgements are small, and only voters tested their way with full packets.

**Fix.** Once calls to its upstream fail, a read replica makes the voters' test, and moves to an upstream that passes. It also tests any better place before it climbs there, or it would go back.

**Cost.** One more connection for each climb. A replica whose links carry under about 10 KB a second does not climb.

**Test.** `TestReadReplicaLeavesAnUpstreamThatGetsNoLargePackets` (lab/scenarios).

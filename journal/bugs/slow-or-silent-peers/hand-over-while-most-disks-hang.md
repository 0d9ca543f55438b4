# A leader handed over while no vote could be synced

**Status:** fixed.

**Found by** [a run at full size](../../measurements/failures-at-250000.md), and later staged in the simulator.

**How it showed.** While every disk hung there was no leader for about 25 s, and reads failed that the old one could have answered.

**Cause.** A hung disk that has had nothing to sync looks sound. Beside those the leader's counted as stalled, and it handed over.

**Fix.** A stalled leader first appends an empty entry, and hands over only once that has committed (`raftnode/abdication.go`).

**Not chosen.** To wait until a majority reports a sync would never end on an idle cluster.

**Cost.** A stalled leader hands over one heartbeat later.

**Test.** `TestReadsGoOnWhileMostDisksHang` (simulator) failed without the fix.

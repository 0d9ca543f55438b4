# A forced promotion dropped the best disk by itself

**Status:** fixed.

**Found by** a model-run test of members and regions.

**How it showed.** The most advanced replica had slow syncs. One command went on without it, and lost 20 writes that its dry run had called kept.

**Cause.** An order had 1 s to be saved. The command repeated it by itself, and the second order left out whoever had closed its ports for the first.

**Fix.** One type, `draft`, decides who takes part. A replica that is silent, or may have taken an earlier order, must be named in `--give-up`. A first order still goes without one whose machine refuses the connection.

**Cost.** A promotion with an unreachable replica needs the flag.

**Tests.** `TestForcedPromotionWaitsForTheBestDiskThoughItIsSlow`, `TestForcedPromotionDoesNotGiveUpASilentReplica`, `TestRepeatedOrderKeepsAFounderWhosePortsAreClosed` (lab/sim).

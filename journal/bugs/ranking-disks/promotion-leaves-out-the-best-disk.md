# A forced promotion dropped the best disk by itself

**Status:** fixed.

**Found by** a model-run test of members and regions.

**How it showed.** The most advanced replica had slow syncs. One command went on without it, and lost 20 writes that its dry run had called kept.

**Cause.** An order had 1 s to be saved. The command repeated it by itself, and the second order left out whoever had closed its ports for the first.

**Fix.** One type, `draft`, decides who takes part. It leaves out only a replica that is named in `--give-up`, or answers that it has no data. `accept` has the same rule, and the founders of both rank their disks in one place, `join.choose`.

**Failed tries.** The first fix still let a first order go without a replica that refused the connection, though a stopped replica can have the best disk. It was also taken back once, since a scenario relied on going without a silent replica. Going by what a stopped replica was last seen to have was considered and dropped: a firewall that rejects connections looks the same, and the replica behind it goes on taking writes. The first test of a stopped replica passed without the fix: it cut the power, so nothing refused the connection.

**Cost.** A promotion with a stopped or unreachable replica needs the flag.

**Tests.** `TestForcedPromotionWaitsForTheBestDiskThoughItIsSlow`, `TestForcedPromotionDoesNotGiveUpASilentReplica`, `TestForcedPromotionDoesNotGiveUpAStoppedReplica`, `TestRepeatedOrderKeepsAFounderWhosePortsAreClosed` (lab/sim).

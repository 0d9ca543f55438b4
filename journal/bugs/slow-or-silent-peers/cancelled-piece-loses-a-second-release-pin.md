# A scan lost its pin when a peer of the second release halted

**Status:** replaced by [the upgrade rule](../../decisions/operations/upgrade-rule.md): a build runs beside one release only.

**Found by** a model-run test of [the fix for a silent peer](silent-peer-delays-a-list.md), which caused it.

**How it showed.** With voters of the second release, pauses of 100 to 500 ms and frequent compaction, 3 of 180 scans at read replicas ended as compacted. With none of that release, 0 of 175 did.

**Cause.** A call to a peer that is taken for silent is cancelled. The second release drops the scan's pin then, and after a compaction no other replica can go on.

**Fix.** Until the cluster version is 3, a call for a later piece is not given up before its connection is (`read/path.go`). The same holds for a piece that is relayed.

**Cost.** During an upgrade, a scan that is under way waits about a second for a silent peer, as it did in the second release. No test times that wait.

**Test.** `TestScanOutlastsAHaltOfASecondReleasePeerWithItsPin` failed four runs of four without the fix.

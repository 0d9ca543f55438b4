# A restored founder founded a cluster that older builds could not join

**Status:** fixed.

**Found by** a model-run test of the operator's tools, which saw it once. Another repeated it with blank founders of each release.

**How it showed.** A backup from cluster version 3 was restored on one of three founders. The other two were blank, and ran an earlier release. The first waited for a majority for good,
and the others for a leader, also after they were upgraded. No data was lost. With a backup from version 2 and founders of the second release, the same steps worked.

**Cause.** A restored disk is at its backup's version, so older builds cannot ask it anything. It can ask them, though, and founded a cluster from their answers.
They never heard of that founding, and drew new IDs at their first start on this build.

**Fix.** A founder waits while another's build does not know its disk's version, and logs which to upgrade (`join/founding.go`).

**Cost.** None.

**Test.** `TestRestoredFounderWaitsForFoundersWhoseBuildIsTooOld` (lab/scenarios) failed without the fix.

**A model-run test of the fix** found no fault in six runs. They had restored or accepted disks beside one or two blank founders of each release, with an old build first by name. Nothing answered before the upgrade, and all did after it.
The rule for clocks that were never set was only read.

# A learner's pass counted as a voter's

**Status:** fixed.

**Found by** a model-run test of the disks' vetting.

**How it showed.** A reverted voter was passed by one voter and a learner. It skipped the 300 ms of grace, in which the voter that knew better came up, and a saved write was lost.

**Cause.** The passes of all peers were counted, and compared with numbers of voters.

**Fix.** Only the voters of the newest known membership count. The first release does not say how new its membership is, so a voter that it has
promoted since would never have counted. Such a peer's list is now taken if it has a vote there and none here.

**Cost.** A replica that knows none of the running voters as voters waits for its first inquiry, 0.5 s.

**Test.** `TestOnlyVotersVouchForADisk` (join).

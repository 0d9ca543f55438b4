# A replica whose volume was not mounted counted as heard

**Status:** fixed.

**Found by** a model-run test of recoveries, for a read replica, and by a model's reading for a voter and a standby replica.

**How it showed.** A read replica had the only copy of a write, and started on an empty directory. The accepted voters went on without the write, even with its URL in `--wait-for`. A forced promotion went without such a replica unasked.

**Cause.** Four checks each decided who had been heard, and each took whoever answered at an address. An empty disk was thought to stand for a lost one, and the case was at first judged to be no bug.

**Fix.** [One roll call](../../decisions/membership/waiting-for-absentees.md) decides. An empty directory settles nothing unless an operator has accepted it for a member, and never in `--wait-for`. A founder whose file was damaged no longer passes there for one that has given way.

**Cost.** A read replica or standby replica that has really lost its disk must be given up. A voter's empty directory must be accepted, as the runbook has always said.

**Tests.** `TestFoundersWaitForAReadReplicaWhoseVolumeIsNotMounted`, `TestFoundersWaitForAVoterWhoseVolumeIsNotMounted`, `TestForcedPromotionDoesNotGiveUpADiskThatWasSetAside` (lab/scenarios) and `TestPromotionHearsAReplicaOnlyByItsOwnDisk` (region).

**A model-run test of the fix** found that two read replicas on each other's volumes stalled a recovery, since each was looked for only at its own address.
A displaced one is now looked for in every claim: `TestReadReplicasThatHaveExchangedVolumesAreBothHeard` (join).

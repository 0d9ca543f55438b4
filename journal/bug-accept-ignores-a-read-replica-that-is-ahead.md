# `accept` goes on without writes that a read replica has

**Open.** **Found by** a model-run test of the operator's tools.

**How it showed.** One of three voters was down during a write, and the other two then lost their disks. A read replica had the write. Every directory was accepted and started, as the manual said.
The new cluster lacked the write, and the read replica moved its disk to `kept/` and followed.

**Cause.** Only founders' disks are ranked. A read replica is no founder, and no founder knows its address.

**What a fix would need.** The read replica would have to object before the founding, as it does to an empty store. That works only if it is running and is heard in the founders' first seconds.
Or `accept` would have to turn its disk into a voter's. Neither has been tried. The manual now says to compare the revisions that `accept` prints, and to restore the read replica's file if that is ahead.

**Test.** `TestAcceptKeepsAWriteThatOnlyAReadReplicaStillHas` is expected to fail. `TestFileOfAReadReplicaThatIsAheadRestoresItsWrites` holds the manual's way.

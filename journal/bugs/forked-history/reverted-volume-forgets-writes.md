# A reverted volume helps a majority to forget a saved write

**Status:** replaced by [proving a disk](../../decisions/membership/proving-a-disk.md).

Since fixed: see [proving-a-disk](../../decisions/membership/proving-a-disk.md), which also corrects what this entry says cannot be fixed.

**Found by** a model-run test of membership. The documents already admitted it. A model's review of the code added that the witness's return was mishandled.

**How it showed.** A write was saved on two of three voters. Both were killed, and one disk went back to before the write with its inodes intact.
That voter and the third then served without the write.

**What cannot be fixed.** Take a second run, in which both are killed at the moment of the picture and no write is made. The two disks that restart are the same in
both runs, byte for byte, and so are their settings and messages. In the second they are an intact majority and must resume, so they resume in the first.
Only a counter off the volume tells the runs apart, or a wait for every voter, with which one dead voter stops every restart.

**What was fixed.** Raft acknowledges an append below its commit index without comparing it, so the witness came back and went on with its own history.
It now compares the leader's appends and offers with what it has committed. On a difference it sets its disk aside for the operator to keep, and logs that
acknowledged writes were lost. A read index that contradicts its log confirms no read meanwhile.

**Also considered.** Comparing every peer's commit index, from the reports: a reverted sole voter with a high term could then have made a sound majority give up its disks.
Keeping the disk whenever a witness has exposed a peer and then loses entries: an ordinary rollback would then cost two disks of three.

**Cost.** The witness also exposes the reverted voter. Of three voters two are then in doubt, and the cluster waits for an operator, who has both histories.

**Left.** The witness cannot compare if it crashed before it had saved that the write was committed.
Its return behind the trimmed log has [an entry of its own](witness-behind-the-trimmed-log.md).

**Tests.** `TestWitnessOfALostWriteKeepsItsDiskAndJoinsTheOneHistory`, and the expected failure `TestRevertThatNoReachablePeerSawLosesNoWrite` (lab/scenarios);
`TestALeaderThatLacksCommittedEntriesIsNotFollowed`, `TestALeaderThatLacksCommittedEntriesConfirmsNoRead` (raftnode).

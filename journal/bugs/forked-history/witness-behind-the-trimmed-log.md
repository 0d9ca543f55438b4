# A witness behind the trimmed log lost the only copy of acknowledged writes

**Status:** replaced by [epochs](../../decisions/membership/epochs.md), from cluster version 4.

**Found by** a model's review of [the fix for a witness's return](reverted-volume-forgets-writes.md).

**How it showed.** A reverted voter helped a majority to forget a write, and that majority wrote on until it had trimmed its log. A voter that still had the write came back,
took a file as any lagging voter does, and kept nothing.

**Cause.** The leader's offer named one entry, far past the witness's commit index, so there was nothing to compare.

**Fix.** Before a member trims its log, it notes the last and first entry of each term, and saves these *landmarks* in its identity file. An offer carries them.
Terms never fall along a log, so a landmark of a later term at or below the witness's commit index, or of an earlier term at or above it, proves another history.
A member that takes a file takes the offer's landmarks too, so it can tell the same when it leads.

Each landmark is a committed entry, and true by itself. A gap in the record can hide a difference, but cannot make one up, so a replica that only lags keeps nothing.

**Also considered.** Keeping the record in the replicated state would need a new cluster version and would change every hash. Holding back the trim until the record is saved would stop a full disk from making room.

**Cost.** One write of the identity file when a change of leader is trimmed or a file is taken, and up to 4 KiB in an offer. Earlier releases ignore both.

**Left.** The record covers the last 128 leaders, and nothing that an earlier release trimmed. A crash in the moment between a trim and the save can lose one change of leader at that member.
Two histories whose leaders had the same term still look alike, in the log too.

**Tests.** `TestWitnessThatReturnsBehindTheTrimmedLogKeepsItsDisk`, `TestLeaderThatNeverHadTheTrimmedEntriesLetsAWitnessKeepItsDisk`, `TestReplicaThatLagsThroughChangesOfLeaderKeepsNothing` (lab/scenarios);
`TestALeaderThatLacksCommittedEntriesIsNotFollowed` (raftnode); `TestLandmarksOutlastTheLog`, `TestLandmarksAreFewAndOfOneHistory` (store).

A model-run test of the fix ran five voters and two read replicas on a short log, under kills, pauses, cuts and an upgrade. After 88 swaps, and 149 elections seen by one voter, none had set its disk aside.

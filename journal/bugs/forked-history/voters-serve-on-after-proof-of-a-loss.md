# Reverted voters served on after a replica had shown them the lost writes

**Status:** fixed, but for [a limit](../../../docs/known-issues.md).

**Found by** a model-run reading of the known limits.

**How it showed.** All voters were reverted with their counters. A read replica with the later writes called. The voter logged the fork and went on denying those writes, and the read replica gave up the true history.

**Cause.** Only a second majority could stop a cluster.

**Fix.** A member that has a majority stands off once a read replica or a lone member shows committed entries that it has lost (`fork/loss.go`). Its fellows follow it. The read replica keeps its history meanwhile, so the cluster can be restored from that.
One `swapline resume` accepts the loss for all members, and for every replica that shows the same loss later. A replica of a younger history stops nobody.

From cluster version 5, the revision then jumps to the clock and is compacted there. So every watcher of either history reads afresh, and fencing tokens rise again. An earlier objection was that one returning disk could destroy the history of keys. Now an operator decides.

**Cost.** One read replica can stop a cluster that has lost writes, even if an operator or `--unproven-wait` had taken that risk. To go on costs the history of keys.

**A miss on the way.** A request for a feed names four epochs. A voter whose log ended before them saw no fork at all, which the new test showed. The replica now asks again with its whole history.

**A model-run test of the fix** found two gaps.

- A snapshot held a leader's last entries, which the true history had overruled. After the revert they won, so the reverted side passed for the elder and served on. A read replica now also stops voters whose next leader came after its own (`TestARevivedEndOfALogHidesNoLoss`).
  A lone member [needs more evidence](lone-member-behind-a-revived-log.md): the strays of a reverted first voter can have that very history, and fork-5 has the sound majority go on.
- The choice was only in the identities of the voters that stood off. Once all were replaced, a late replica [stopped the cluster again](accepted-loss-stops-later-voters.md).

**What no code can mend.** Until such a replica is heard, the voters' disks, counters and messages are those of a cluster that never had the writes, and that one must serve.

| Idea | Why not |
|---|---|
| Unproven voters first wait for their listed read replicas | After a plain power cut with one read replica dead, reboot-3 promises service. Any finite wait only moves the limit, and a read replica that runs calls within a second anyway |
| The revision jumps whenever only unproven voters elect | That is also every power cut, and each reboot of a sole voter. A resumed watch names the next revision in both cases, or one that the lost history had. Ending it takes a compaction, against watch-2 and read-9 for a sound store, or a gap in the revisions. Machine snapshots with their counters would escape either |

Epochs below cluster version 4 have no age, so a fork there is only reported.

**Tests.** `TestVotersThatAreShownLostWritesRefuseClientsUntilOneIsResumed` and `TestWatchOfALostHistoryEndsOnceTheLossIsAccepted` (lab/scenarios). The older tests of rollbacks now require the standoff, and end it.
`TestVotersThatAreAllRevertedWithTheirCountersLoseNoWrite` and `TestWatchThatResumesAfterARollbackSkipsNoEvent` are expected to fail.

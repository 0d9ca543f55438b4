# Beside a standby, a replaced voter erased the last copy of writes

**Status:** fixed.

**Found by** a model-run test of replacements on real processes.

**How it showed.** A rollback left three acknowledged writes on one absent voter, which was then replaced. On its return it became a read replica, stopped nobody and kept nothing.

**Cause.** There were three ways to learn of a removal, and only one compared histories. A standby's card ended the member before it had greeted anybody. The change of role then dropped the whole log past the file, committed entries too.

**Fix.** Every way goes through `raftnode/departure.go`, which compares histories with the informant. In a conflict the member stays, and both stop. Otherwise it keeps its disk if it was replaced, or if its log has an entry that the informant is not known to have. The last write before a crash is such an entry: it can be acknowledged, and yet not be known here to be committed. A change of role in place cuts the log only at the commit index.

**Not chosen.** Keeping the disk of every voter that misses a switch would cost a transfer and an alert for nothing. Letting the card only suggest whom to greet would let a reverted voter serve if that greeting failed.

**Cost.** One more call at each removal. A voter that misses a switch with an uncommitted end in its log now fetches a file, as does an heir that misses one.

**Tests.** `TestAVoterThatIsRemovedBesideAStandbyGivesUpNoLostWrite` (sim) failed in all four stories without the fix, and `TestAFormerMemberDropsOnlyWhatItDoesNotKnowToBeCommitted` (store) failed too.

# A replaced voter left before a majority had saved its removal

**Status:** fixed.

**Found by** a model-run test of replacements on real processes.

**How it showed.** With two slow disks, all four were killed as the old voter changed its role. Without the leader, the rest still counted four voters, and elected nobody.

**Cause.** One peer's word was enough to leave. A member that exits comes back and reports the commit, but a read replica does not.

**Fix.** A peer says "removed" only once the entry after the change has committed, as the change's caller is told. The last step of a switch takes the same way.

**Not chosen.** Having members take a commit from a read replica would be a second way to learn one.

**Cost.** A removed member leaves one commit later.

**Tests.** `TestAMemberIsToldOfItsRemovalOnlyOnceAMajorityHasSavedThat` (raftnode) failed without the fix. It extends the test that asked only for the peer's own sync. A story in the simulator with slow syncs did not hit the moment, and was dropped.

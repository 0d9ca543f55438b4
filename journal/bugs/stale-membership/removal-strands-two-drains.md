# A removal took away the majority that two drains had counted on

**Status:** fixed.

**Found by** the simulator, in seed 21 with all features together.

**How it showed.** Two of five voters were being drained, and a third was removed. Each of the two then waited for the other, for good. Had both been told that they were safe to stop, stopping them would have ended the majority.

**Cause.** The leader counted a drained voter as up when it vetted the removal.

**Fix.** It first asks the voters that would be left whether they stay, as a drain does, and refuses the removal if no majority will.

**Not chosen.** Counting only fit voters would also refuse removals on slow disks, since a report does not tell leaving from lagging.

**Cost.** One round of calls before each removal of a voter. A drain that begins between that round and the commit can still meet the old count.

**Tests.** `TestNoVoterIsRemovedThatTwoDrainsHaveCountedOn` (sim) failed without the fix, and so did that seed.

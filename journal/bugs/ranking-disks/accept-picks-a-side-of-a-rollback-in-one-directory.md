# `accept` picked a side of a rollback within one directory

**Status:** fixed.

**Found by** a model-run reading of [the fix among founders](accept-picks-a-side-of-a-rollback.md), and shown by a model-run test of it.

**How it showed.** A sole voter was reverted and went on, and a disk of each history was started in one directory. `accept` took the one with the higher term and said nothing: the abandoned one or the other, by chance.

**Cause.** Only the disk that had been chosen got its landmarks. They came from opening its log, which can change it.

**Fix.** `raftlog.Landmarks` reads them from a closed log, so every disk's outline has them. `accept` refuses two that fork, and names both.

**Cost.** `accept` reads the chosen log twice more, and each other once more. A directory that still has the abandoned side of a rollback in `kept/` is refused until the operator moves one disk out.

**Test.** `TestAcceptRanksNoTwoSidesOfARollbackInOneDirectory` failed three runs of three without the fix. `TestLandmarksAreOnlyCommittedEntriesOfTheLastRun` covers the reading.

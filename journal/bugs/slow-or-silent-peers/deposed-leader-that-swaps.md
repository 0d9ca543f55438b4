# A deposed leader that swaps leaves its own write unknown

**Status:** open.

**Found by** a model-run reading, and staged in the simulator. See the [known issue](../../../docs/known-issues.md#a-deposed-leader-that-swaps-leaves-a-write-unknown).

**How it shows.** A leader sends an entry, and is cut off. The others commit it and trim their logs. It returns before the write's time is up, swaps in a file, and answers that the write timed out.

**Cause.** The file's history shows that the entry was applied, but not its result. Peers keep results only for forwarded writes, which carry an ID.

**Not built.** IDs for the leader's own writes would mend it. They would cost every such write a copy and a note on each replica, to spare a rare unknown outcome at the very replica that failed.

**Test.** `TestADeposedLeaderThatSwapsLearnsTheOutcomeOfItsOwnWrite` is expected to fail.

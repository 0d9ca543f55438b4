# A partial replica's file ignored the quota, and filled its disk

**Status:** fixed.

**Found by** a model-run test of the limits on release 6. With 200 keys of 8 KB rewritten 400 times, the voter's file had 11 MiB. The partial replica's reached 319 MiB, and it exited.

**Cause.** Whole replicas store a rewrite as a difference, and only the leader's file is held to the quota. A partial replica stored every version whole.

**Fix.** A delta marks each change that its upstream stores as a difference, and the partial replica then makes a difference of its own. The mark keeps the rule that no value is compared for a writer who could not read it.
A base must follow all changes of its revision, so a piece of a new file no longer ends inside a revision that has one. All three files now have 11 MiB in that case.

**Not chosen.** Counting history by its whole size would bound audits and exports too. But it would shed the history that differences were built to keep.

**Cost.** The partial replica reads and compares the last version of each marked change, as a voter does. The mark is a new field, which release 6 passes over. A partial replica under an upstream of release 6 still stores whole values.

**Tests:** `TestAPartialFileIsNoLargerThanAWholeOne`, `TestAPartialFileHasTheSameHistoryAndNoSpareBase`.

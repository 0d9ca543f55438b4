# `revert` waited for a hung watch, and passed over a hung member of etcd

**Status:** replaced by [a condition that sees deletions](../../decisions/operations/unchanged-since.md).

**Found by** a model-run test of the operator's tools.

**How it showed.** With the replica that served its watch paused, a revert failed after a minute and tried no other. No release had that.
And in one run of three, before a migration's cut, a member of etcd was paused for 18 s in a revert. The revert succeeded, a client deleted the keys, and 128 came back when the member woke.

**Cause.** The watch gave one replica all the time that the command has. In the second case, by reading, the first try waited in the member's socket. Swapline timed the call out, so the command took the replica for alive, and wrote again.

**Fix.** A silent watch moves after 10 s. Before a cut, a write that recreates keys is not repeated after an unknown outcome: the command stops, and says to see to etcd's members first.

**Cost.** Before a cut, such a revert also stops if a replica dies under it. It can be run again.

**Tests.** `TestRevertLeavesAReplicaThatHangsWithItsWatch` and `TestRevertBeforeACutRecreatesNoKeyTwice`.

**A fault of this fix.** A model-run test found that `revert --yes` failed with `no leader` under a leader of 9055fe2, which cannot be asked about a migration. A cluster that cannot say is now taken to be before a cut.
`TestRevertWritesUnderALeaderOfTheThirdRelease` failed without that.

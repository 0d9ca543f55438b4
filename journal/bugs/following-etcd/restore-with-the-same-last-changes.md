# The mirror followed a restored etcd whose last changes were the same

**Status:** fixed.

**Found by** the model that wrote [the check of the last 32 revisions](mirror-follows-a-restored-etcd.md).

**How it showed.** A linearizable read gave a value that the restored etcd did not have.

**Cause.** A sample proves nothing of the rest. Users were compared only by their count of changes.

**Fix.** No process of etcd outlives a restore. Every 10 s, each voter reads the members' start times, and trusts those if the leader then confirms the mirror.
Once any other process is used, copying, writes and linearizable reads wait for a comparison of every key at the mirror's revision. Keep-alives go on.
If etcd has compacted that revision, a new snapshot is compared in full. Users and roles are copied again from a snapshot, for which the cut waits.

**Options that lost.** Comparing after every reconnection would make each election cost a pass over the store, and an overloaded etcd might never get to the end of one.
etcd's hash holds up its writes, and differs with compaction. A mark kept in etcd would show to its clients.

**Cost.** That wait, which was 2.4 s for 500,000 small keys in one run on four cores, and a snapshot if etcd has users: after a restart of all voters, on first use of a member that has just restarted, and after any election if etcd serves no metrics.
Start times alone missed [a machine that is reverted with its memory](etcd-reverted-with-its-memory.md).

**Tests.** `TestAMirrorNoticesARestoredEtcdWhoseLastChangesAreTheSame`, `TestThePasswordsOfARestoredEtcdAreCopiedThoughItCountsAsManyChanges` and `TestANewLeaderComparesNoKeysWithAnEtcdThatHasNotRestarted` (lab/migrationtest).
`TestACutIsRefusedIfTheStoresDiffer` relied on this bug for its difference, and now has a proxy alter etcd's replies.

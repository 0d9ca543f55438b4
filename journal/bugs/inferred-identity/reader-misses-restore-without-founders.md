# A read replica missed a restore whose founders had all been replaced

**Status:** fixed.

**Found by** a model-run test of the fix for [a read replica that followed another store](read-replica-follows-another-store.md), which caused it.

**How it showed.** A read replica was down while three voters were restored, and then wiped and healed in turn. It never followed them.

**Cause.** Only founders could say that their cluster began with data.

**Fix.** The leader's consent tells each new member, which records it and passes it on in its turn.

**Left.** A member that an earlier release admitted does not know, and tells no other.

**Cost.** None.

**Test.** `TestReadReplicaFollowsARestoreWhoseFoundersWereAllReplaced` failed without the fix.

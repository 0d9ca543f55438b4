# MemberList was refused at the last fit read replica

**Status:** fixed.

**Found by** a model-run test of an earlier fix.

**How it showed.** For 15 minutes after one of two read replicas was stopped, a Go client's MemberList got `FailedPrecondition` at the other.

**Cause.** The refusal was meant for `Sync`, which sends the same request.

**Fix.** The refusal is gone, and so is the call with which a replica announced its stop. The answer has [spare addresses](endpoint-sync-strands-a-client.md) instead.

**Test.** `TestMemberListIsAnsweredAfterTheOtherReadReplicaIsStopped`.

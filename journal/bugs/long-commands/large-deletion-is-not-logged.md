# A large deletion was not logged if its reply was lost, nor a revocation at a partial replica

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** A client reached its deadline in a deletion of 400,000 keys. The keys went, and the only line said `refused a call`. Revoking a lease of 1,200 keys at a partial replica left no line.

**Cause.** The line was made from the reply, or from the lease in the replica's own file. Either can be missing.

**Fix.** The state machine reports each large deletion among its effects, and every member logs it with the caller and the revision. The line from the reply stays, since only it has the client's address. A time-out is no longer called a refusal. Changes of passwords that go to etcd in a migration are logged too.

**Test.** `TestVoterLogsLargeDeletionsWhoseRepliesItNeverSees`.

**Not chosen.** A wait that outlives its client would also apply writes that are dropped today when the client leaves. Keeping a job's caller in the file would change how an entry applies, so a member that restarts in a job may log it with no caller.

# A token outlived a change of its password on etcd

**Status:** fixed for writes, events and linearizable reads. The rest is a [known issue](../../../docs/known-issues.md#outside-the-fault-model).

**Found by** a model-run reading of the manual, which admitted it.

**How it showed.** A password was changed on etcd itself. A token of the old one read and wrote through Swapline until a snapshot had come.

**Cause.** Only a snapshot has the hashes. A listing of users and roles looked the same as before, and counted as a copy of the change.

**Fix.** etcd's auth revision counts every change. The leader counts the fewest calls that explain a listing, and adds the passwords that it has changed itself. If etcd has counted more, and any token exists, the listing does not count until a snapshot has come.
So requests wait for that as they do for a listing. No token ends but the right ones, and nobody has to log in again. A new leader sees the wait in the record, whose stamp is behind the users'.

**What [the earlier verdict](../../decisions/operations/rights-before-the-cut.md#what-is-left) had missed.** It weighed holding requests for every change that might be a password's. Counting clears the usual ones, and a count that is lost in an election only costs one wait.

**What is left.**

- A listing that further changes overtake counts all the same. A role that is added and deleted between two listings looks just like two changes of passwords. While that goes on, a token can be trusted only on a guess or not at all, and `TestWritesNeedNoSnapshotWhileRolesKeepChanging` requires service. The wait begins with the first listing that nothing overtakes.
- Keep-alives and serializable reads take the old token until the snapshot. They show nothing newer than the change. To hold keep-alives for a snapshot would end everybody's leases.

**Cost.** After a change on etcd that a listing does not show, all clients' writes, events and linearizable reads wait for one snapshot of etcd. Besides a password, that is a permission that is granted again, or a change that is undone at once. A fleet with only certificates waits for none, unless an operator has logged in lately.

**Tests.** `TestATokenEndsAtOnceWhenItsPasswordIsChangedOnEtcd` failed without the fix, and `TestAPasswordThatIsChangedThroughSwaplineHoldsUpNobodyElse` guards the other side. `TestATokenRenewsNoLeaseOnceItsPasswordIsChangedOnEtcd` is expected to fail.

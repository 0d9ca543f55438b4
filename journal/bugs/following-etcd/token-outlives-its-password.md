# A token outlived a change of its password on etcd

**Status:** fixed for writes, events and linearizable reads. The rest is a [known issue](../../../docs/known-issues.md#outside-the-fault-model).

**Found by** a model-run reading of the manual, which admitted it.

**How it showed.** A password was changed on etcd itself. A token of the old one read and wrote through Swapline until a snapshot had come.

**Cause.** Only a snapshot has the hashes. A listing of users and roles looked the same as before, and counted as a copy of the change.

**Fix.** etcd's auth revision counts every change. The leader counts the fewest calls that explain a listing. If etcd has counted more, and any token exists, it reads the members' metrics, which count calls by method.
If those show a `UserChangePassword` or a `UserDelete` since the last snapshot began that was not its own, the listing does not count until a snapshot has come. Requests wait for that as they do for a listing.
No token ends but the right ones, and nobody has to log in again. A new leader sees the wait in the record, whose stamp is behind the users'.

**What [the earlier verdict](../../decisions/operations/rights-before-the-cut.md#what-is-left) had missed.** It weighed holding requests for every change that might be a password's. The two counts clear nearly all of those.

**A try that failed.** 3b5b6c0e went by the auth revision alone. But etcd also counts the grant of a permission that a role has already, as configuration tools repeat it.
A model-run test did that through Swapline every 2 s, with 200 MB in etcd behind 400 Mbit/s. In 25 s, 1 put was answered and 10 timed out, where 44 had been answered before. With the metrics, 47 were, and none failed.
Counting only the leader's own changes would have left that outage for a grant that is repeated on etcd.

**What is left.**

- A change at a member whose metrics cannot be read, or that has restarted since. To wait whenever that is possible would let a repeated grant stop the store while one member is down.
- Keep-alives and serializable reads take the old token until the snapshot. They show nothing newer than the change. To hold keep-alives for a snapshot would end everybody's leases.

**Cost.** After a password is changed on etcd itself, all clients' writes, events and linearizable reads wait for one snapshot of etcd, and for good if that happens more often than a snapshot takes.
They also wait once if a repeated grant meets a deletion on etcd within one snapshot's time, or is a new leader's first while the members have counted such calls. A fleet with only certificates waits for none, unless an operator has logged in lately.
The metrics are read before each snapshot, and after each listing that leaves a change unexplained. A dark member adds 500 ms to that.

**Tests.** `TestATokenEndsAtOnceWhenItsPasswordIsChangedOnEtcd` failed without the fix, and `TestChangesThatNoListingShowsHoldUpNobodyUnlessTheyAreOfPasswords` with the first try. `TestAPasswordThatIsChangedThroughSwaplineHoldsUpNobodyElse` guards the leader's own changes.
`TestATokenRenewsNoLeaseOnceItsPasswordIsChangedOnEtcd` and `TestATokenEndsAtOnceThoughEtcdsMetricsCannotBeRead` are expected to fail.

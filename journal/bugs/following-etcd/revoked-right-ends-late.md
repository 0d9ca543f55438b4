# A right or a password that was changed on etcd ended late

**Status:** replaced by [a comparison in each round](../../decisions/operations/rights-before-the-cut.md), which lists the gaps that are left.

**Found by** a model-run reading of the manual, which admitted the delay.

**How it showed.** A user read a value through Swapline that was written after the permission was revoked on etcd.

**Cause.** etcd has no watch for users and roles. The leader polled them, while keys came at once.

**Fix.** The leader asks etcd for its count of such changes before it passes a request on, and waits until it has the rights of that count.
While the mirror may lack a password, etcd judges each login first. A password that only etcd knows gets `Unavailable` until the snapshot has come.

The waits alone would have stopped all clients while roles keep changing, since a listing counted only if nothing changed during it.
So a listing that is overtaken now [reads on until each user is of one moment](user-who-changes-roles-is-denied.md).

**Failed tries.** Each round of reads asked for the count too. A round has 220 ms, and a listing is many commits of etcd's: on a starved machine, 11 of 24 runs of a plain migration then failed, most by a read that timed out after a change of users.
Then only the copy of keys waited for the rights, which hid every later value. With 300 users and a burst of changes, 10 to 61 reads a run failed behind it, so that was undone too.

The third try had each linearizable read ask for the count, and if the rights lagged, for its own user and that user's roles. Both tests of reads below then passed.
But each such question is a commit of etcd's, and etcd does not say whom a change concerns, so all who read must ask at once.
In the runs below, 2,980 users each read a key every 300 ms for 6 s, while another user lost a role on etcd each second, and read 100 ms later. One replica, one etcd and the clients shared four cores. A slow etcd is one whose calls about users a proxy delayed by 150 ms. Each row is one run.

| Reads | etcd | Revoked users who read | Others' reads | Failed | Over 500 ms | Median |
|---|---|---|---|---|---|---|
| do not ask | quick | 6 of 6 | 59,382 | 0 | 0 | 4 ms |
| do not ask | slow | 6 of 6 | 59,485 | 0 | 0 | 4 ms |
| wait for the answer | quick | 0 of 5 | 35,637 | 42 | 22,054 | 548 ms |
| wait for the answer | slow | 0 of 4 | 27,464 | 0 | 20,053 | 775 ms |
| wait 200 ms, then go by the file | quick | 0 of 5 | 54,765 | 0 | 0 | 297 ms |
| wait 200 ms, then go by the file | slow | 5 of 5 | 59,470 | 0 | 0 | 204 ms |

With 1,000 users, waiting failed no read, and passed 500 ms only on the slow etcd. So waiting breaks read-6 for users whose rights have not changed, once they are many or etcd is slow.
The bounded wait lets revoked users through whenever etcd is slow, and its longest read took 495 ms with no hop to a leader. Neither covers an open watch, or a serializable read, which must be answered without etcd, so the revoked user could still get every value. Neither was kept.

**Option that lost.** To hold every login until the snapshot has come would cost leases, since Go's client logs in for each stream.

**What is left.** Until the listing that the next poll or write through Swapline starts, the user can still read and watch the keys. A token of the old password works until that snapshot, and its holder's logins are not passed on. No call of etcd's says whose password has changed.
The only fix is to refuse every token after any change of users until a whole snapshot has come, which would stop all clients and end their leases.
A leader of f7ed10af does not know the question about a login, nor does a replica of that release ask it or pass it on.

**Cost.** Only if Swapline has a user or a certificate for an etcd that has users: one more commit of etcd's for a write or a login. Concurrent requests share them.
After a change of users or roles, writes wait for a listing of all of them. Reads, events and keep-alives go on.

**Tests.** `TestARightThatIsRevokedOnEtcdEndsAtOnceBeforeTheCut`, `TestAPasswordThatIsChangedOnEtcdEndsAtOnceBeforeTheCut` and `TestWritesNeedNoSnapshotWhileRolesKeepChanging` (lab/migrationtest).
`TestARightThatIsRevokedOnEtcdReadsNoOldValueEither`, `TestARightThatIsRevokedOnEtcdReadsNoLaterWriteMadeThere` and `TestATokenEndsAtOnceWhenItsPasswordIsChangedOnEtcd` are expected to fail.

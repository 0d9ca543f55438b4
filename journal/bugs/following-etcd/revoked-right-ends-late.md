# A right or a password that was changed on etcd ended late

**Status:** fixed for rights, and for logins from cluster version 5. Open for the tokens of an old password.

**Found by** a model-run reading of the manual, which admitted the delay.

**How it showed.** A user read a value through Swapline that was written after the permission was revoked on etcd.

**Cause.** etcd has no watch for users and roles. The leader polled them, while keys came at once.

**Fix.** The leader asks etcd for its count of such changes before it stores keys, confirms a read or passes a request on, and waits until it has the rights of that count.
While the mirror may lack a password, etcd judges each login first. A password that only etcd knows gets `Unavailable` until the snapshot has come.

The waits alone would have stopped all clients while roles keep changing, since a listing counted only if nothing changed during it.
So two listings that were both overtaken now give what they have in common. One alone could join a user's former role to that role's later permission.

**Option that lost.** To hold every login until the snapshot has come would cost leases, since Go's client logs in for each stream.

**What is left.** A token of the old password works until that snapshot, and its holder's logins are not passed on. No call of etcd's says whose password has changed.
The only fix is to refuse every token after any change of users until a whole snapshot has come, which would stop all clients and end their leases.
A leader of f7ed10af does not know the question about a login, so it is not asked below version 5.

**Cost.** Only if Swapline has a user or a certificate for an etcd that has users: a commit of etcd's for each round of reads, and two more for a write. Concurrent requests share them.
After a change of users or roles, writes, linearizable reads and events wait for a listing of all of them. Keep-alives go on.

**Tests.** `TestARightThatIsRevokedOnEtcdEndsAtOnceBeforeTheCut`, `TestAPasswordThatIsChangedOnEtcdEndsAtOnceBeforeTheCut`, `TestWritesNeedNoSnapshotWhileRolesKeepChanging` (lab/migrationtest) and `TestTwoListingsGrantOnlyWhatBothDo` (migrate/etcd).
`TestATokenEndsAtOnceWhenItsPasswordIsChangedOnEtcd` is expected to fail.

# A right or a password that was changed on etcd ended late

**Status:** fixed for writes, for all that is written later, and for logins from cluster version 5. Open for reads of older values, and for the tokens of an old password.

**Found by** a model-run reading of the manual, which admitted the delay.

**How it showed.** A user read a value through Swapline that was written after the permission was revoked on etcd.

**Cause.** etcd has no watch for users and roles. The leader polled them, while keys came at once.

**Fix.** The leader asks etcd for its count of such changes before it stores keys or passes a request on, and waits until it has the rights of that count.
While the mirror may lack a password, etcd judges each login first. A password that only etcd knows gets `Unavailable` until the snapshot has come.

The waits alone would have stopped all clients while roles keep changing, since a listing counted only if nothing changed during it.
So two listings that were both overtaken now give what they have in common. One alone could join a user's former role to that role's later permission.

**Failed try.** Each round of reads asked for the count too. A round has 220 ms, and a listing is many commits of etcd's: on a starved machine, 11 of 24 runs of a plain migration then failed, most by a read that timed out after a change of users.

**Option that lost.** To hold every login until the snapshot has come would cost leases, since Go's client logs in for each stream.

**What is left.** Until the next write or poll, the user can still read what it could read before. A token of the old password works until that snapshot, and its holder's logins are not passed on. No call of etcd's says whose password has changed.
The only fix is to refuse every token after any change of users until a whole snapshot has come, which would stop all clients and end their leases.
A leader of f7ed10af does not know the question about a login, so it is not asked below version 5.

**Cost.** Only if Swapline has a user or a certificate for an etcd that has users: two more commits of etcd's for a write, and one for a login. Concurrent requests share them.
After a change of users or roles, writes and events wait for a listing of all of them, and linearizable reads behind such a write can time out. Keep-alives go on.

**Tests.** `TestARightThatIsRevokedOnEtcdEndsAtOnceBeforeTheCut`, `TestAPasswordThatIsChangedOnEtcdEndsAtOnceBeforeTheCut`, `TestWritesNeedNoSnapshotWhileRolesKeepChanging` (lab/migrationtest) and `TestTwoListingsGrantOnlyWhatBothDo` (migrate/etcd).
`TestARightThatIsRevokedOnEtcdReadsNoOldValueEither` and `TestATokenEndsAtOnceWhenItsPasswordIsChangedOnEtcd` are expected to fail.

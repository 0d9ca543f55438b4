# A right or a password that was changed on etcd ended late

**Status:** fixed for writes, for all that is written later through Swapline, and for logins from cluster version 5. Open for reads of older values and of what is written on etcd itself, and for the tokens of an old password.

**Found by** a model-run reading of the manual, which admitted the delay.

**How it showed.** A user read a value through Swapline that was written after the permission was revoked on etcd.

**Cause.** etcd has no watch for users and roles. The leader polled them, while keys came at once.

**Fix.** The leader asks etcd for its count of such changes before it passes a request on, and waits until it has the rights of that count.
While the mirror may lack a password, etcd judges each login first. A password that only etcd knows gets `Unavailable` until the snapshot has come.

The waits alone would have stopped all clients while roles keep changing, since a listing counted only if nothing changed during it.
So a listing that is overtaken now [reads on until each user is of one moment](user-who-changes-roles-is-denied.md).

**Failed tries.** Each round of reads asked for the count too. A round has 220 ms, and a listing is many commits of etcd's: on a starved machine, 11 of 24 runs of a plain migration then failed, most by a read that timed out after a change of users.
Then only the copy of keys waited for the rights, which hid every later value. With 300 users and a burst of changes, 10 to 61 reads a run failed behind it, so that was undone too.
Not tried: to let the keys in, and have each read or event that is newer than the rights ask etcd about its own user alone.

**Option that lost.** To hold every login until the snapshot has come would cost leases, since Go's client logs in for each stream.

**What is left.** Until the listing that the next poll or write through Swapline starts, the user can still read and watch the keys. A token of the old password works until that snapshot, and its holder's logins are not passed on. No call of etcd's says whose password has changed.
The only fix is to refuse every token after any change of users until a whole snapshot has come, which would stop all clients and end their leases.
A leader of f7ed10af does not know the question about a login, so it is not asked below version 5.

**Cost.** Only if Swapline has a user or a certificate for an etcd that has users: one more commit of etcd's for a write or a login. Concurrent requests share them.
After a change of users or roles, writes wait for a listing of all of them. Reads, events and keep-alives go on.

**Tests.** `TestARightThatIsRevokedOnEtcdEndsAtOnceBeforeTheCut`, `TestAPasswordThatIsChangedOnEtcdEndsAtOnceBeforeTheCut` and `TestWritesNeedNoSnapshotWhileRolesKeepChanging` (lab/migrationtest).
`TestARightThatIsRevokedOnEtcdReadsNoOldValueEither`, `TestARightThatIsRevokedOnEtcdReadsNoLaterWriteMadeThere` and `TestATokenEndsAtOnceWhenItsPasswordIsChangedOnEtcd` are expected to fail.

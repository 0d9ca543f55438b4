# A login during a long write lost the lease

**Status:** fixed.

**Found by** a model-run test of watches and leases.

**How it showed.** A client that called `KeepAliveOnce` each second lost its 3 s lease during a deletion of millions of keys.

**Cause.** Each call opens a stream, each stream needs a login, and each login was a write that waited for the applier.

**Fix.** A login with the right password that brings the same user's token gets that token back, if it has half of its life left. That is a read, and reads go on.
A token without a proof is replaced, but the login waits only 300 ms for that. A first login is still a write.

**Cost.** A client no longer gets a new token by logging in while it sends the old one.

**Tests.** `TestLoginWithItsOwnLiveTokenWritesNothing` failed without the fix. On real processes that client kept its lease through a deletion of 10.8 s.

# Waiting logins got other clients' reads refused

**Status:** fixed.

**Found by** a model-run test of load. In the rerun, 40,000 users kept trying wrong passwords at one replica, over 64 connections, for 20 s. A client with a token had 513 of 660 one-key reads refused.

**Cause.** Logins that wait for a hash took all 32,768 places for calls in progress.

**Fix.** Logins have that many places of their own. In the same case none of 606 reads was refused. The slowest took 983 ms, and 423 ms before; the replica shared four cores with the load. Each is one run.

**Not chosen.** A smaller share for logins would shut right passwords out sooner than before. Refusing only the logins that need a hash would tell a guesser at once which password is the remembered one.

**Cost.** Twice as many calls can be in progress, if both kinds are at their limits. That memory was not measured.

**Second fix.** The crowd still shut out logins that need no hash, and etcd's Go client makes one before each keep-alive stream. So the limit moved from the gRPC server to after the look-up, which shows whether a login brings a live token of its user (`token/places.go`).
Past 32,768, such logins have 16,384 more places, at most 64 for each token. The choice does not depend on the password, so it tells a guesser nothing. A login with no token is refused before its look-up.

Judging the token in the gRPC server was not chosen: that may not wait, so it would fail at a replica whose file lags or is not in memory.

**Its cost.** Up to 65,536 logins can be in progress. That memory was not measured. One user [could still fill the reserve](one-users-tokens-fill-the-reserve.md).

**Tests.** `TestWaitingLoginsLeaveRoomForOtherCalls` requires the read, the write and twenty logins with a token. It failed with the old limit. `TestNeitherStrangersNorOneTokenTakeEveryPlace`.

# Waiting logins got other clients' reads refused

**Status:** open in part. What remains is a [known issue](../../../docs/known-issues.md#tens-of-thousands-of-waiting-logins-get-others-refused).

**Found by** a model-run test of load. In the rerun, 40,000 users kept trying wrong passwords at one replica, over 64 connections, for 20 s. A client with a token had 513 of 660 one-key reads refused.

**Cause.** Logins that wait for a hash took all 32,768 places for calls in progress.

**Fix.** Logins have that many places of their own. In the same case none of 606 reads was refused. The slowest took 983 ms, and 423 ms before; the replica shared four cores with the load. Each is one run.

**Not chosen.** A smaller share for logins would shut right passwords out sooner than before. Refusing only the logins that need a hash would tell a guesser at once which password is the remembered one.

**Cost.** Twice as many calls can be in progress, if both kinds are at their limits. That memory was not measured.

**Test.** `TestWaitingLoginsLeaveRoomForOtherCalls` requires the read and the write, and expects a right login to be refused.

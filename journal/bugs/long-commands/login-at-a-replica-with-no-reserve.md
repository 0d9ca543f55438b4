# A login waited for a long write at a replica with no reserve

**Status:** replaced by [jobs](../../decisions/writes/jobs.md) and [their steps](../../decisions/writes/proposing-steps.md), from cluster version 4.

**Found by** a model-run test, as what [the reserve](first-login-waits-for-a-long-write.md) left.

**How it showed.** A voter restarted in a long write. A holder that logged in there had no token for the whole TTL of its lease.

**Cause.** A reserve is filled through the log, so that voter had none.

**Fix.** A replica that cannot draw on its own reserve asks the other members, one at a time, once it has checked the password. The lender draws as for a login of its own,
from a file that is current. The token is of the same kind, and no entry applies differently. The call is made only from cluster version 3.
It gives the peer port no new power: whoever can use that port can already change everything.

**A failed attempt** sent the proof of the password, and failed in 6 runs of 9. A voter that has just started can lack the user, and then has no proof to send.
So the call carries the password, as a login that is checked through a peer does, and the lender makes the proof.

**Cost.** While every reserve is empty, each waiting login calls each member about three times a second. Logins at one replica can use up the others' reserves.
A silent member delays a login by about 750 ms.

**Still open.** If every member in reach has restarted in the write or used up its reserve, the login waits. `TestLoginPassesALongWriteAfterTheReserveIsUsedUp` (token) is expected to fail.

**Tests.** `TestHolderWithNoLiveTokenLogsInAtAReplicaThatStartedInALongWrite` (lab/scenarios) fails without the fix. It now waits for the leader's reserve before the write,
and renews with the token at every voter. `TestReserveLendsNothingForAPasswordThatHasChanged` (token) holds the lender's rule.

**A model-run test of the fix** logged in at a read replica that had just started, and at a voter with one of its four peers silent, twice each. That took 0.4 to 0.5 s, inside the write.
Wrong passwords were refused, and a change of password ended the token everywhere. The unit test failed with the lender's check taken out. Mixed builds were not tried, since the call is not made among them.

**Closed** from cluster version 4, by [proposing steps](../../decisions/writes/proposing-steps.md). No test named above is expected to fail any more.

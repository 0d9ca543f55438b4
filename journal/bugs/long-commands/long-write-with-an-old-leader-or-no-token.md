# A long write can cost a lease under an earlier release, or with no live token

**Status:** replaced by [jobs](../../decisions/writes/jobs.md) and [their steps](../../decisions/writes/proposing-steps.md), from cluster version 4.

**Found by** model-run tests of watches and leases, as what [the other fixes](renewed-lease-lost-in-long-write.md) left.

**How it showed.** Under a leader of the first release, a holder at an upgraded replica lost a lease of 2 s during a write of 5 s. On this build, a first login during a long write got no token for a whole TTL.

**Cause.** Such a leader answers a keep-alive only once it has applied it. A first login is a write, and waits for the applier as every write does.

**Not fixed.** Each way was read through, and only the third was built, in part.

| Way | What is against it |
|---|---|
| An upgraded follower forecasts the answer | The old leader's timers decide the lease's end, and hear of no forecast |
| Refuse long writes during an upgrade | It breaks deletions that work today. An old leader still takes them, and expires large leases |
| Forecast a login, as a keep-alive is | Every replica would have to accept a token that its state does not have yet, which is a second way in |
| Let a keep-alive carry a password | No etcd client sends one |

**The forecast login.** A login was let into the log behind the long write, and the leader answered it once it was committed. That took about 0.3 s in 2 runs of 2.
But leader and follower then refused the new token as invalid, for reads and keep-alives, and accepted it after the write. So it saved no lease, and a token seemed to come back. It was dropped.
The rest was not built: the forecast would have to know pending sessions, and each replica would have to tell a pending token from a dead one, though the barrier hides its entry from reads.

The login was [fixed in another way](first-login-waits-for-a-long-write.md), and so was [the case of an upgraded leader](keepalives-wait-beside-a-first-release-follower.md).

**Test.** `TestLeaseOutlivesALongWriteUnderALeaderOfTheFirstRelease` (lab/scenarios), which is expected to fail.

**Closed** from cluster version 4, by [proposing steps](../../decisions/writes/proposing-steps.md). No test named above is expected to fail any more.

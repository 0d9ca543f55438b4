# A long write can cost a lease under an earlier release, or with no live token (open)

**Found by** model-run tests of watches and leases, as what [the other fixes](bug-renewed-lease-lost-in-long-write.md) left.

**How it showed.** Under a leader of the first release, a holder at an upgraded replica lost a lease of 2 s during a write of 5 s. On this build, a first login during a long write got no token for a whole TTL.

**Cause.** Such a leader answers a keep-alive only once it has applied it. A first login is a write, and waits for the applier as every write does.

**Not fixed.** Each way was read through, and none was built.

| Way | What is against it |
|---|---|
| An upgraded follower forecasts the answer | The old leader's timers decide the lease's end, and hear of no forecast |
| Refuse long writes during an upgrade | It breaks deletions that work today. An old leader still takes them, and expires large leases |
| Forecast a login, as a keep-alive is | Every replica would have to accept a token that its state does not have yet, which is a second way in |
| Let a keep-alive carry a password | No etcd client sends one |

**Tests.** `TestLeaseOutlivesALongWriteUnderALeaderOfTheFirstRelease` and `TestHolderWithNoLiveTokenLogsInWithinItsTTLDuringALongWrite` (lab/scenarios), which are expected to fail.

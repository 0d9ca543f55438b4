# A long write of the third release cost leases at upgraded replicas

**Status:** replaced by [serving only from version 5](../../decisions/operations/serve-from-version-5.md): this build no longer runs beside that release.

[Proposing steps](../../decisions/writes/proposing-steps.md) deleted every way around a long command, since an upgraded leader refuses one. But a leader of the third release still takes them during an upgrade.
Two losses were known. The third was found by asking what happens when that leader is stopped for its own upgrade, and a model-run test on real processes showed it at once.

| Case | Loss | Fix |
|---|---|---|
| A holder with no live token logs in at an upgraded replica | It had no token for a TTL | After 300 ms, the login borrows a session from an old member's reserve, by the call that those already serve |
| Go's client renews a lease that is expiring, and others on the same stream | Their answers waited behind it | The unsettled keep-alive goes to the back of the queue. That takes a dozen lines, where the old "aside" had 119 |
| The old leader stops in the write, and an upgraded voter inherits it | Keep-alives and reads waited, and Go's client gave its leases up | The heir holds reads back, and forecasts keep-alives |

All three act only below cluster version 4.

## Not chosen

| Option | Against it |
|---|---|
| An upgraded voter takes the lead as soon as it can | It cannot help before one voter is upgraded and has caught up, or when the write has begun. It makes the first machine of an untried build the leader, and undoes `move-leader` |
| Answer a login once its entry is committed | The old leader's forecast refuses a token whose session is not applied. [That was tried](long-write-with-an-old-leader-or-no-token.md) |
| Upgraded replicas keep a reserve too | 150 lines, and it can still run out |
| An upgraded voter declines the lead during a long command | The last old voter is often the leader, and then nobody else is left |
| The heir only forecasts | A client with a password logs in before its next stream, and that is a read |

The barrier's leading half and the backlog came back as they were, with their tests. The forecaster is new and smaller: each batch finds its own entry.
It runs only in a long command and for 5 s after it, so a flood of keep-alives cannot keep it going, as it did in the outage that the window ended.

## What no build can mend

- **A login when every reserve is empty,** or no old member is left. No entry is applied during the write, so only sessions from before it can serve, and any number of those can run out.
  One session for several users would keep an idle token alive. Such a login waits. Its holder had no stream that could time out, and the leader keeps its lease: an old one excuses the write, and an upgraded one is told that a holder waits.
- **A stream that keeps its order,** behind the expiring lease: [every other answer breaks a promise](huge-revocation-holds-up-ordered-stream.md). The keep-alives behind it enter the log as they come, so their leases are renewed.

## Tests

In lab/scenarios: `TestLoginPassesALongWriteUnderALeaderOfTheThirdRelease`, `TestGoClientsOtherLeasePassesAnExpiryUnderALeaderOfTheThirdRelease` and `TestShortLeaseOutlivesALongWriteThatAnUpgradedLeaderInherits`.

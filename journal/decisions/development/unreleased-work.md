# The work that was not released

**Status:** current as a record. The [known issues](../../../docs/known-issues.md) say what is still open.

After the second release (1a11b0e) came features, speed work, a second log format and an archive format. Its checks failed, and its edge-triggered poller was suspected of a hang.
It is kept whole as commit b32ac4e, which the next commit takes out again. Its formats were never released.

Its journal was read for faults in released code. These were mended again, each with a test that failed first:

| Fault | Now in |
|---|---|
| A leader that removes itself, markers that were missed or mistaken, and a member list from a peer | [leader-removes-itself-then-crash](../../bugs/stale-membership/leader-removes-itself-then-crash.md), [lagging-replica-lists-a-voter-too-soon](../../bugs/stale-membership/lagging-replica-lists-a-voter-too-soon.md) |
| A machine cloned with its memory; a read replica with retired seeds; damage in the log that only a feed meets | Their own entries under `bugs/` |
| A log that nothing reads; probes at the limit on connections | [log-reader-stalls](../../bugs/surroundings/log-reader-stalls.md), [probes-at-the-connection-limit](../../bugs/shared-queues/probes-at-the-connection-limit.md) |

Two of its fixes have not been brought over, since they rest on its other changes. Their bugs are open.

| Bug | Its entry, in b32ac4e |
|---|---|
| Each watcher of a huge revision holds a copy | `journal/huge-revisions.md` |
| Memory doubles when a swapping replica's watchers list again | `journal/listing-again.md` |

Its simulator was not run.

# Keep-alives on their way to etcd

**Status:** current.

Two faults of etcd's reached Swapline's clients before the cut. Neither had a test.

## A revoked lease was renewed

A follower of etcd acknowledges a revocation once it has applied it. A leader of 3.7 that is slow to apply still renews the lease. A test showed that in 2 runs of 2.
[The earlier fix](../../bugs/following-etcd/revoked-lease-is-renewed.md) covered only revocations through Swapline.

Each batch now follows a linearizable read at its member. A read afterwards would come too late, since the renewal's answer is made by then. None is needed either: a revocation that ends later than the first read is concurrent with the keep-alive.

**Cost.** A round trip for each batch. The median keep-alive took 3.3 to 4.2 ms, against 2.8 to 3.7 ms, in four alternate runs.

## A dark leader delayed keep-alives

[The fix for a dark follower](../../bugs/following-etcd/dark-follower-costs-leases.md) went round the members in turn, and examined each again. Every member passes keep-alives to the leader, so all of them looked dark, and the real one took its turn too.

| Option | Verdict |
|---|---|
| Send to every member every 300 ms | Not built. It multiplies the load on an etcd that is only slow. To cancel the older tries would starve one whose answers take longer |
| After 300 ms with no answer, send once to each member for each leader that it names | Chosen. The tries are bounded by members and elections, and none is cancelled until one succeeds |

With etcd's leader paused, the answer came up to 0.9 s after etcd's election before, and over 0.28 s after it in 8 tries of 9. It now came within 54 ms in 24 tries of 24.
My first test allowed 1 s, and passed without the fix.

**Left.** etcd's election takes 1 to 2 s, and Go's client allows a lease of 3 s about 1.5 s. Nothing can be renewed while etcd has no leader.

**Tests** (lab/migrationtest). `TestALeaseThatIsRevokedOnEtcdIsNotRenewedThoughItsLeaderIsSlowToApply`, `TestAKeepAliveWaitsOnlyForTheSuccessorOfALeaderOfEtcdThatHasGoneDark`.

# Long commands

**What these bugs share.** One log entry could hold the applier for seconds. Reads, keep-alives and logins each had their own way around such an entry, and those ways broke at restarts, elections and upgrades.

**What answers them today.** From cluster version 4 a large command is a [job](../../decisions/writes/jobs.md) of [short steps](../../decisions/writes/proposing-steps.md), so nothing needs a way around it. [A few remedies](old-leaders-long-write-costs-leases.md) remain for a rolling upgrade.

| Entry | About | Status |
|---|---|---|
| [counts-in-a-write-stop-reads](counts-in-a-write-stop-reads.md) | Counts at a past revision inside a write stopped all reads | replaced |
| [first-login-waits-for-a-long-write](first-login-waits-for-a-long-write.md) | A holder with no live token could not log in during a long write | replaced |
| [forecast-header-after-a-restart](forecast-header-after-a-restart.md) | After a restart in a long write, a keep-alive's header is below what its replica had shown | replaced |
| [huge-revocation-holds-up-ordered-stream](huge-revocation-holds-up-ordered-stream.md) | A huge revocation held up the other leases on a stream that keeps its order | replaced |
| [idle-token-outlives-a-long-write](idle-token-outlives-a-long-write.md) | An idle token outlives its TTL in a long write | replaced |
| [idle-token-outlives-an-outage-in-a-long-write](idle-token-outlives-an-outage-in-a-long-write.md) | An idle token outlived an outage that fell in a long write | replaced |
| [ignore-value-unbounded-in-an-upgrade](ignore-value-unbounded-in-an-upgrade.md) | During an upgrade from the first release, one transaction could copy without limit | replaced |
| [keepalives-lost-behind-revoked-lease](keepalives-lost-behind-revoked-lease.md) | A lease that another client revoked took its holder's others with it | replaced |
| [keepalives-wait-beside-a-first-release-follower](keepalives-wait-beside-a-first-release-follower.md) | Keep-alives waited for a long write under an upgraded leader, at cluster version 1 | replaced |
| [large-write-passes-alarm-and-quota](large-write-passes-alarm-and-quota.md) | A large write applied after an alarm or a quota that forbade it | fixed |
| [lease-expires-as-the-write-that-held-its-holder-ends](lease-expires-as-the-write-that-held-its-holder-ends.md) | A lease expired as the write that had held its holder up ended | replaced |
| [leases-lost-on-handover-with-backlog](leases-lost-on-handover-with-backlog.md) | A new leader with a backlog lost renewed leases | fixed |
| [login-at-a-replica-with-no-reserve](login-at-a-replica-with-no-reserve.md) | A login waited for a long write at a replica with no reserve | replaced |
| [login-waits-for-a-long-write](login-waits-for-a-long-write.md) | A login during a long write lost the lease | fixed |
| [long-write-prolongs-later-leases](long-write-prolongs-later-leases.md) | A long write prolonged leases that were granted after it | replaced |
| [long-write-with-an-old-leader-or-no-token](long-write-with-an-old-leader-or-no-token.md) | A long write can cost a lease under an earlier release, or with no live token | replaced |
| [many-deletions-beside-a-quota-stop-the-cluster](many-deletions-beside-a-quota-stop-the-cluster.md) | With any quota set, one transaction of many deletions stopped every replica | fixed |
| [many-leases-on-one-stream-lost-in-long-write](many-leases-on-one-stream-lost-in-long-write.md) | A stream with very many leases lost some in a long write | replaced |
| [old-leaders-long-write-costs-leases](old-leaders-long-write-costs-leases.md) | A long write of the third release cost leases at upgraded replicas | replaced |
| [quota-list-shows-half-a-deletion](quota-list-shows-half-a-deletion.md) | `swapline quota list` showed a part of one large deletion | fixed |
| [read-replica-refuses-behind-a-long-command](read-replica-refuses-behind-a-long-command.md) | A read replica refused reads while its upstream applied a long command | replaced |
| [reads-stop-behind-queued-long-writes](reads-stop-behind-queued-long-writes.md) | Queued long writes stopped reads on every replica | replaced |
| [reads-stop-on-leader-change-in-long-write](reads-stop-on-leader-change-in-long-write.md) | Reads stopped for a whole long command if the leader changed | replaced |
| [reads-stop-on-member-change-in-long-write](reads-stop-on-member-change-in-long-write.md) | A change of members stopped reads for the rest of a long write | replaced |
| [refused-auth-call-loses-all-leases](refused-auth-call-loses-all-leases.md) | One refused call lost every short lease during a long write | replaced |
| [renewed-lease-lost-in-long-write](renewed-lease-lost-in-long-write.md) | A lease was lost in a long write if its role gained a right | replaced |
| [reprieve-ends-abandoned-leases-late](reprieve-ends-abandoned-leases-late.md) | The reprieve after a long write ends abandoned leases late | replaced |
| [restart-in-long-write-refuses-tokens](restart-in-long-write-refuses-tokens.md) | A voter that restarts in a long write refused tokens until the write ended | replaced |
| [restart-in-long-write-unseats-leader](restart-in-long-write-unseats-leader.md) | A peer's restart in a long write made the leader hand over | fixed |
| [restart-of-all-in-long-write-loses-leases](restart-of-all-in-long-write-loses-leases.md) | Token holders lost their leases when all voters restarted in a long write | replaced |
| [revoking-one-lease-loses-others](revoking-one-lease-loses-others.md) | Revoking one lease during a long write lost its client's others | replaced |
| [run-of-long-writes-puts-off-expiries](run-of-long-writes-puts-off-expiries.md) | A run of long writes put every expiry off | fixed |
| [steps-crowd-out-keepalives](steps-crowd-out-keepalives.md) | On a starved leader, steps took the applier from keep-alives | replaced |
| [stranger-txn-takes-a-core-for-long](stranger-txn-takes-a-core-for-long.md) | One transaction with no login kept a core busy for over half a minute | fixed |
| [ordered-stream-waits-during-an-upgrade](ordered-stream-waits-during-an-upgrade.md) | During an upgrade, a stream that keeps its order waits behind a huge expiry | replaced |
| [repeated-deletions-walk-dead-keys](repeated-deletions-walk-dead-keys.md) | A transaction that deleted one large range many times stopped all writes | fixed |
| [large-deletion-is-not-logged](large-deletion-is-not-logged.md) | A large deletion was not logged if its reply was lost, nor a revocation at a partial replica | fixed |
| [nested-transactions-cost-leases](nested-transactions-cost-leases.md) | Transactions that nested very many operations cost short leases | fixed |
| [each-step-walks-its-whole-request](each-step-walks-its-whole-request.md) | Each step of a transaction walked the whole request | fixed |
| [many-counts-in-a-write-lose-its-reply](many-counts-in-a-write-lose-its-reply.md) | A transaction of many puts and counts was applied, and its reply was lost | fixed |
| [stop-leaves-writes-behind-a-job-in-doubt](stop-leaves-writes-behind-a-job-in-doubt.md) | A stop early in a very large write left the writes behind it in doubt | open in part |
| [refused-file-leaves-the-applier-hanging](refused-file-leaves-the-applier-hanging.md) | At version 3, a refused file left the applier hanging | fixed |
| [one-step-checks-all-quotas](one-step-checks-all-quotas.md) | One step held all of a job's puts to the quotas | fixed |
| [renewed-lease-ends-in-a-stall](renewed-lease-ends-in-a-stall.md) | A renewed lease of 3 s ended while writes stalled | fixed |
| [jobs-prolong-a-write-in-doubt](jobs-prolong-a-write-in-doubt.md) | A write in doubt got no answer while jobs kept running | fixed |
| [puts-on-a-wide-lease-stop-reads](puts-on-a-wide-lease-stop-reads.md) | Small puts on a lease over many permissions stopped all reads | fixed |
| [large-write-lengthens-a-switch](large-write-lengthens-a-switch.md) | A very large write paused all writes for over 2 s in a switch of regions | fixed |

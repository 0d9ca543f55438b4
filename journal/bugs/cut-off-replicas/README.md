# Replicas that are cut off

**What these bugs share.** A replica that loses its leader or upstream has under a second to find another way, or to move its clients. Many separate checks and retry loops decided that, some too late and some too soon.

**What answers them today.** Every call has [one route and one verdict](../../decisions/failover/one-route-one-verdict.md), and a keep-alive goes by [its holder's deadline](../../decisions/leases/short-lease-budget.md). A read replica [leaves a silent upstream early](../../decisions/topologies/busy-and-frozen-upstreams.md).

| Entry | About | Status |
|---|---|---|
| [busy-read-replica-keeps-a-cut-off-upstream](busy-read-replica-keeps-a-cut-off-upstream.md) | A busy read replica kept an upstream that was cut off | fixed |
| [busy-read-replica-keeps-a-dead-upstream](busy-read-replica-keeps-a-dead-upstream.md) | A busy read replica kept a dead upstream | fixed |
| [busy-read-replica-keeps-a-silent-upstream](busy-read-replica-keeps-a-silent-upstream.md) | A busy read replica kept a silent upstream | fixed |
| [client-that-is-sent-away-waits-for-reads](client-that-is-sent-away-waits-for-reads.md) | A client that is sent away from its only endpoint waits for reads | fixed |
| [client-with-password-stays-at-cut-off-endpoint](client-with-password-stays-at-cut-off-endpoint.md) | A client with a password never left the cut-off one of two endpoints | fixed |
| [cut-off-replica-ends-streams-too-soon](cut-off-replica-ends-streams-too-soon.md) | A cut-off replica ended streams sooner than promised | fixed |
| [leader-cut-off-as-it-is-elected](leader-cut-off-as-it-is-elected.md) | A voter that was cut off just after an election kept its lease holders for 2 s | replaced |
| [lock-waiter-that-left-keeps-the-lock](lock-waiter-that-left-keeps-the-lock.md) | A waiter that hung up at a cut-off replica kept its key, and later held the lock | fixed |
| [longer-path-passes-for-a-cut](longer-path-passes-for-a-cut.md) | A path that had just grown longer passed for a cut | fixed |
| [new-watch-hangs-without-a-read-index](new-watch-hangs-without-a-read-index.md) | A new watch hung at a replica that borrowed events but got no read index | fixed |
| [sending-away-delays-others-behind-a-proxy](sending-away-delays-others-behind-a-proxy.md) | Sending a client away delayed others behind a proxy | fixed |
| [short-lease-lost-behind-cut-off-endpoint](short-lease-lost-behind-cut-off-endpoint.md) | A short lease was lost behind a cut-off endpoint | replaced |
| [short-lease-lost-with-the-link-to-the-leader](short-lease-lost-with-the-link-to-the-leader.md) | A short lease was lost with its endpoint's link to the leader | replaced |
| [voter-that-loses-only-its-leader-keeps-clients](voter-that-loses-only-its-leader-keeps-clients.md) | A voter that had lost only its leader kept its lease holders | fixed |
| [waiting-replica-takes-itself-for-cut-off](waiting-replica-takes-itself-for-cut-off.md) | A replica that was only waiting took itself for cut off | fixed |
| [hold-learnt-late](hold-learnt-late.md) | A lagging voter spent held time, or kept too much | fixed |
| [hold-waited-for-long-leases](hold-waited-for-long-leases.md) | Machines that were not due counted as absent | fixed |
| [hold-missed-a-fleet-that-reconnected](hold-missed-a-fleet-that-reconnected.md) | The automatic hold missed a fleet that had reconnected | fixed |
| [third-of-a-fleet-started-a-hold](third-of-a-fleet-started-a-hold.md) | The death of a third of a fleet started an automatic hold | fixed |
| [hold-ended-without-machines-that-were-not-due](hold-ended-without-machines-that-were-not-due.md) | An automatic hold ended with much of the fleet still out | fixed |
| [short-lease-has-no-margin-at-a-muted-endpoint](short-lease-has-no-margin-at-a-muted-endpoint.md) | With a password or at a read replica, a lease of 3 s barely outlives a muted endpoint | open |
| [ended-leases-hid-live-machines](ended-leases-hid-live-machines.md) | Leases that ran out hid live machines from the automatic hold | fixed, with a gap left open |
| [departed-programs-hid-an-outage](departed-programs-hid-an-outage.md) | Connections that had gone hid an outage from the automatic hold | fixed |
| [pause-passes-for-a-longer-path](pause-passes-for-a-longer-path.md) | A peer's pause passed for distance, and a cut just after it cost leases | fixed |
| [last-beat-excuses-a-cut-for-ever](last-beat-excuses-a-cut-for-ever.md) | A read replica that was cut off while the voters were late never sent its holders away | fixed |
| [time-to-live-overstates](time-to-live-overstates.md) | TimeToLive promised time that the next leader did not give | fixed |
| [deposed-leader-leaves-writes-in-doubt](deposed-leader-leaves-writes-in-doubt.md) | A deposed leader that swapped in a file left its own writes in doubt | fixed |
| [short-lease-lost-behind-two-endpoints](short-lease-lost-behind-two-endpoints.md) | A lease of 3 s is lost when two of its endpoints are cut off | open |
| [own-client-returns-to-a-cut-off-replica](own-client-returns-to-a-cut-off-replica.md) | Swapline's client took its watches back to a replica that was cut off | fixed |
| [watchers-wait-for-a-leader-out-of-reach](watchers-wait-for-a-leader-out-of-reach.md) | Watchers waited for a leader that their voter could not reach | fixed |
| [close-outages-add-up](close-outages-add-up.md) | Outages that keep coming add up their grace periods | open |

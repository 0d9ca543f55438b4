# A short lease was lost with its endpoint's link to the leader

**Status:** replaced by [one route and one verdict](../../decisions/failover/one-route-one-verdict.md).

**Found by** a model-run test of the fixes for cut-off endpoints.

**How it showed.** One follower lost its link to the leader, and both still reached the third voter. Twelve Go clients held leases of 3 s.

| Endpoints | Cut | Lost before | Lost now |
|---|---|---|---|
| That follower and the leader | Both ways, with or without passwords | 4 | 0 |
| The same | Only towards the leader | 8 | 0 |
| The same | Only from the leader | 5 | 0 |
| That follower alone | Both ways, with or without passwords | 12 | 0 |

**Cause.** The follower sent keep-alives only to the leader, and took 2 s to give up.

**Fix.** It also sends them through another member that is in touch, as a read replica would (`replica/detour.go`). It does so when it does not hear the leader, or
when no batch has been answered for 300 ms more than a commit takes. The straight way is tried meanwhile, so a wrong guess costs a second renewal and no stream.
The other member goes straight to the leader, so no call circles. A keep-alive stream that asks for a leader has one while a peer has just reported that it does.
Members report at every heartbeat while a peer is out of touch. In an idle cluster that peer would otherwise hear them once a second, and take itself for cut off.

**Failed try.** The first version took the detour only when the leader was not heard, and lost 7 of 12 with a cut towards the leader.
Ending streams sooner was turned down: [a false verdict loses leases](waiting-replica-takes-itself-for-cut-off.md), and it saves no holder with one endpoint.

**Cost.** A new flag in the call, which earlier releases refuse, so a detour needs a peer with this build. Renewals may be committed twice, and more reports are sent while a member is out of touch.
Logins, writes and linearizable reads take no detour, so a Go client with a token that opens a new stream there is still sent away.

**Tests.** `TestShortLeaseOutlivesTheLossOfItsEndpointsLinkToTheLeader` and both cases of `TestLeaseOutlivesTheLossOfItsOnlyEndpointsLinkToTheLeader` failed without the fix.
Six torture runs of 35 s with passwords, bridges, one-way cuts, pauses and kills passed.

**A model-run test of the fix** kept leases of 4 s on five voters: with one and with two parted from the leader, with two relays of the second release, and with a leader of that release. A voter that hears only one of the
four others counts as cut off, and sends its clients away as before, though that one reaches the leader. Its sole client lost its lease, and the manual now names the majority.

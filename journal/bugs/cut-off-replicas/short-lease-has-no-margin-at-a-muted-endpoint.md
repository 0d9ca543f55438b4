# With a password or at a read replica, a lease of 3 s barely outlives a muted endpoint

**Status:** open, as a [known issue](../../../docs/known-issues.md#a-lease-of-3-s-can-be-lost-at-an-endpoint-that-nobody-hears).

**Found by** a model-run reading of the journal: [the early move](../../decisions/leases/short-lease-budget.md) leaves these holders out.

**How it shows.** Twelve Go clients hold leases of 3 s, with eight or nine clusters on four cores. The table has the longest gap between two answers, in three runs of each arrangement. Over 3 s, the client may give the lease up.

| Fault at the endpoint | Today | With the early move for these holders too |
|---|---|---|
| It is cut off | 2.54 to 2.77 s | 2.41 to 2.43 s |
| Nobody hears it | 2.82 to 3.01 s, and no lease lost | 2.41 to 2.42 s |
| It is the only one, and its links slow by 500 ms: a read replica | 2.01 s | 2.91 s |
| The same at a voter, with a password | 2.01 s | **One lease lost in each run** |

**Cause.** They are sent away at the verdict, 800 ms after a keep-alive came. The client has used up to 1.5 s before it sends, and pauses for 0.5 s afterwards.

**The fix that was tried** is the right-hand column, and was not kept. Until an answer comes, a replica cannot tell a slow link from a mute one. After a wrong guess, a login and a renewal no longer fit.
So it trades a rare loss under a rare fault for a regular one under a common fault.

**Weighed since, and not built.** Up to 500 ms, a replica sees the same whether its packets are lost or delayed by that much, and so do its peers.

| Idea | Why not |
|---|---|
| Peers report whom they hear | They hear nothing in either case |
| Move early only if the leader's heartbeats have come on time | So they do when only the way out is full, as while the replica sends a file |
| Send the holder away at 650 ms | It gains 150 ms here, and loses the lease on links that slow by 650 to 800 ms |
| Answer with the time that the lease is sure to have left | The replica cannot know that it has not been revoked |
| Grant no lease under 10 s | A lease keeps the TTL that was asked for |

**Test.** `TestShortLeaseWithAPasswordOrAtAReadReplicaOutlivesAMutedEndpoint` may fail.

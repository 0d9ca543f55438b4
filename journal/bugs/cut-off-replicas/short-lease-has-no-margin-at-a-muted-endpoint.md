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

**Not tried:** peers could report whom they hear, which would tell a muted member from a slow one only if its messages come within the same 400 ms. The load of sixteen clusters and a benchmark was not run again.

**Test.** `TestShortLeaseWithAPasswordOrAtAReadReplicaOutlivesAMutedEndpoint` may fail.

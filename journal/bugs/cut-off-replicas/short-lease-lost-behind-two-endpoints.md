# A lease of 3 s is lost when two of its endpoints are cut off

**Status:** open, as a [known issue](../../../docs/known-issues.md#a-lease-of-3-s-can-be-lost-when-two-endpoints-are-cut-off).

**Found by** a model-run test of release 5, in which two voters were cut off while two others were just returning.

**How it shows.** Twenty Go clients had all five endpoints. Two voters were killed or cut off for 8 s. As they returned, two others were cut off, with or without the leader. The machine was busy.

| TTL | Runs | The cluster served again within | Longest gap between answers | Leases given up |
|---|---|---|---|---|
| 5 s | 16 | 0.6 s | 4.2 s | None of 320 |
| 3 s | 8 | 0.6 s | 3.1 s | 6 of 160, and 2 more at the first cut |

**Cause.** The returning voters play no part: two that are cut off suffice. A holder is sent away by the first in time for one more try, 2.4 s after its last answer.
If it picks the second, that refuses at once, but the client pauses for another 0.5 s.

| Weighed | Why not |
|---|---|
| Have gRPC take the new stream elsewhere with no pause | [Tried before](../../decisions/leases/short-lease-budget.md#what-failed): etcd's client turns that off |
| Have a replica that is cut off hang up on every Go client | The second replica has never seen this holder's lease, so it would have to drop them all. That ends the serializable reads which it must go on answering |
| Send the holder away 0.5 s sooner | That is before its keep-alive has come |

**Test.** `TestShortLeaseOutlivesTheCuttingOffOfTwoOfItsEndpoints` may fail.

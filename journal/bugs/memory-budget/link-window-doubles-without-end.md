# After a pause of the link, its window doubled without end, and leases were lost

**Status:** fixed.

**Found by** running the case of [one large event](one-large-event-shuts-out-its-watchers.md) again after its fix. Six runs lost 3 to 28 of 200 leases, and a third to half of the reads failed. The first of them was put down to starved cores, which was wrong.

**Cause.** If nothing is acknowledged for some milliseconds, the window takes its clients for gone, forgets their writes and doubles. After a mere pause those writes are still queued, so the next ones are later still, and it gives up again. A trace showed 373 such steps in 19 s, with windows of up to 59 MiB where 0.6 is right. Replies then waited behind lost packets.

**Fix.** The silence that is allowed covers the time that the link needs for the bytes that were given up on. Three runs then lost no lease and failed no read. The doubling [has since been deleted](../shared-queues/replicas-on-one-link-outbid-each-other.md).

**Cost.** Clients that really are gone are given up on no faster than the link could carry their writes.

**Test:** `TestTheQueueShrinksAgainAfterTheLinkHasPaused`. Without the fix, a pause of 20 ms grows a queue of 787 ms.

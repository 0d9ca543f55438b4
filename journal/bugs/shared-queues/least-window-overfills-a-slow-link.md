# The least window overfilled a very slow link, and leases were lost

**Status:** fixed.

**Found by** a model-run [search for the next limit](../../measurements/large-values-on-a-slow-link.md), with three replicas on 10 Mbit/s.

**How it showed.** The link's queue of 300 ms was always full, and dropped 36,000 packets. 12 of 50 leases ended, and 175 of 1,875 reads failed.

**Cause.** No window fell below two writes of 64 KiB, which is 100 ms of that link for each replica. That for small writes never fell below 1 MiB.

**Fix.** Those are now the usual sizes. A window that was at least half full when a write was late may fall to 24 KiB, and a turn is at most two thirds of it.
The same run lost no lease and failed 24 reads of 2,387. With no replica killed, none failed.

**What is left.** The first seconds still overfill such a link, until a late write has been seen beside one that passed. Probes are not counted, and on so slow a link they can double the queue of small writes.

**Cost.** After such a time, a window takes two more looks to grow back, or up to six acknowledgements for small writes.

**Test.** `TestAVerySlowLinkHasAShortQueueOnceItIsKnown`.
